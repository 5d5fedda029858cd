# K321: a repeated `start_submission` passed an expired record

**Found by.** The model-made test of the fix of K316. The bug is older than that fix.

**Symptom.** An ordered Rust producer gave its `Submission`s to a consumer, which repeated failed records. Record 0 expired while the call for record 1 waited for capacity.
That call returned `PredecessorFailed`, the producer repeated it, and the ledger held `1, ..., 13, 0`. Python returns a failed future there, and keeps the order.

**Cause.** Every error of `start_submission` counted as read by its task, which could then omit all its failed records, also those whose `Submission` another task held.
In both SDKs it also detached the task from a consumer's pending retry, so the next call passed that record if the retry failed.

**Fix.** In Rust, each failed record tracks whether its error is still held, and which task read it. If `start_submission` returns the failure of an earlier record, its task may omit
only the records whose errors no other task has read or can read. Each later call checks that, because a program may drop its `Submission`s after the error.
In both SDKs, no error of `start_submission` and no repetition of a cancelled call detaches a task from a pending retry.

| Option | Why not |
|---|---|
| Return a failed `Submission`, as Python does | A program that drops its `Submission`s learns of a failure only from this error, and would be refused without notice |
| Ignore the error while another task holds a `Submission` | A producer that omits the record of the failed call would stay refused, as in K316 |
| Remove the omittable records at once | They lose their rank, so a repeated one would follow the later records that stay listed |

**Test.** `a_repeated_start_submission_does_not_pass_an_expired_record`, `..._a_record_whose_submission_is_unread` and, in both SDKs, `..._a_failed_retry_of_the_consumer` failed before.
Three more Rust tests cover the programs of the table. Rust producers of 40 records ran against a devnet, with random signer errors, invalid signatures and expiries:

| Producer | Runs of 100 with a wrong order or a lasting refusal, before | After |
|---|---|---|
| Repeats a failed call | 21 | 0 |
| The same, with a timeout of 15 ms | 16 | 0 |
| Omits the record of a failed call | 24 | 0 |
| Drops its `Submission`s; only refusals are checked | 0 | 0 |

**Cost.** A Rust producer whose consumer omits a failed record always needs `skip_failed_records`, as in Python. Before, an error of `start_submission` sometimes released it.
A `Submission` that a consumer drops unread counts as dropped by the producer, unless a further call for that id is pending when the record fails.
