# K963 to K967, K970, K971: gaps in the admission of appends and retries

**Found by.** A model-made test of [the admission](bug-k915-k916-k917-unstated-stream-updates.md), on real processes. All but K966 and K971 are regressions of it.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| K963 | The retry of a refused append was recorded on a rival's version, or overtook a pending update | Its own failure had replaced the one before it, and a retry passes its own | A failed append replaces no failure, and the search continues behind a retry's own |
| K964 | An append was refused because its client's own document took over 5 s | Only updates counted as pending | The wait graph lists every unordered call |
| K965 | A retry got `PredecessorFailed`, and its first call then committed | A refusal only looked the id up | The refusal of a retry awaits all earlier calls with its id, and then looks it up |
| K966 | A large `submit_many` of waiting updates blocked all later updates of a Python client | Each awaited the batch's last record | A call waits only if it shares a stream or an id with a queued one |
| K967 | In a batch, a competitor overtook the update before a failed one | It awaited only the last | It awaits all pending updates of its stream in the batch |
| K970 | The unsent retry of a recorded update blocked appends | It counted as a failure | It leaves the order of its stream |
| K971 | An append passed a creation that raised `TypeError` | The client got only its id | It gets its streams too |

**Tests.** In `pipelines.rs`, the four cases that name K963, K964, K965 and K967. In `test_streams.py`, `test_a_batch_of_waiting_updates_does_not_block_their_predecessor`,
`test_the_unsent_retry_of_a_recorded_update_blocks_no_append` and `test_an_append_does_not_pass_a_creation_with_a_wrong_type`.

**Cost.** Each record takes one more insertion into a map; not measured. The refusal of a retry can wait until its first call expires.

**Since then.** These fixes left remainders and made K979 to K982, so [the order of appends was deleted](bug-k971-k981-implicit-order-of-appends.md), and with it most of them.
