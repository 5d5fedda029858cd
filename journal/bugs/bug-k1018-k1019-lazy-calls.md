# K1018, K1019, K1035 to K1037: the order of `AsyncClient`'s unstarted calls

**Found by** model-made tests on real processes: the first two in the fixes of K997, K1013 and K1014, and the others in the failed attempt below.

| Id | Symptom | Cause |
|---|---|---|
| K1018 | A call with an id of a just cancelled `submit_many` recorded all 500 records of that batch | A later call started an earlier one to fix their order. A cancelled task's coroutine looks unstarted until the event loop runs again |
| K1019 | A finished task kept its unreferenced client open | The client held the function that could start that call, which referred to the client |

**Fix.** Order and sending are separate. A later call only *reserves* the earlier one, which makes it a pending call of the Rust client, and sends nothing. Its coroutine takes the reservation over.
If that has not run after two iterations of the event loop, the call is started, or dropped if it is cancelled. The coroutine owns that state, and the client refers to it weakly.

**Failed attempt (705497c2).** An update registered the named record as a cancelled call, and compared its content with the ledger. An earlier task then counted as the last call of its id (K1035).
The update never learned the named call's outcome, so it could be refused, or expire after 300 s (K1036). And it polled, which doubled the time of 10,000 pairs (K1037).

**Not chosen.** Searching all tasks for a cancelled one takes quadratic time. Never starting a reserved call blocks a program that awaits the update first.

**Remainder.** [K1039 and K1040](bug-k1039-k1040-cancelled-before-the-first-step.md) are open.

**Tests.** In `clients/python/tests/test_streams.py`: `test_no_call_starts_a_cancelled_task_that_has_not_run` and `test_a_finished_task_does_not_keep_its_client` fail without the fix.
`test_an_earlier_task_does_not_hide_the_last_call_of_its_id` and `test_a_gathered_update_follows_the_outcome_of_the_call_that_it_names` fail with the attempt.

**Cost.** A reserved call is encoded twice. `gather` of 10,000 pairs took 6.6 s, against 5.2 s with calls that start at once (one run, on a loaded machine).
