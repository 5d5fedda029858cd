# A failure in ordered mode ends only by an explicit action

**Problem** (K343, K241, K305, K321, K344). After a record failed, the client guessed whether the program had seen the error and meant to omit
the record. It used task ids, reference counts of unread errors, the order of polls, and a timer of 100 ms. Twelve fixes refined the guess.
`gather` and `try_join_all` still defeated it: they return the error of B and discard the later one of A, so a retry of B committed without A.
`bug-k305` shows that no guess can work, because two programs with opposite intents make the same calls.

**Decision.** A chain has its pending records, and after them one ordered list of failed and refused ids. A call is admitted if the list is
empty, or its id is the first listed one, pending, or recently recorded. Any other id is appended. This replaced about 550 lines by 80.

| Option for `skip_failed_records` | Result |
|---|---|
| No argument, as in 0.3.0 | It also clears a failure that occurs between the program's last error and the call |
| An id, which clears the list up to it | A fails after B, but precedes it in the list. Skipping B would omit A unseen, which is K343 again |
| The exact ids | Chosen. No record is omitted unless the program names it. `get_failed_request_ids` gives the ids of cancelled calls |

`start_submission` returned `PredecessorFailed` itself in some cases, because that counted as reading the error. Now only the `Submission` does.

**Limits.** The list is unbounded, at under 100 bytes per refused id, because a later record could pass an evicted one. A skipped record whose
request was already sent is not withdrawn: only its expiry can do that.

**Tests.** `crates/node/src/api/tests/ordering.rs` has one test per trigger, and seeded random programs that cancel, spawn, await and abandon
calls while the signer fails. The tests that required an implicit omission now require a refusal, and then call `skip_failed_records`.
