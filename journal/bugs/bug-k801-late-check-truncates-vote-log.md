# K801: a candidate's late check truncated its live vote log

**Found by.** A model-made test. An added validator voted, and at its next restart logged `the vote log is lost`. With two candidates, commits stopped.

**Cause.** Before its Match, a candidate re-reads its ledger on a blocking thread, and then opens its vote log to replace it if it is lost. The end of a
validator set cancels the task, but not that thread. If an earlier Match committed meanwhile, the thread opened the log beside its writer, and
truncated it to the length that it had parsed.

A second check needs no restart or rotation. The first candidate's seal restarts the second one's task while its Match is uncommitted, and the task also
repeats 5 s after a submission that timed out. By reading, that explains the one loss in the case's control, which has two additions and slow disks.

**Fix.** Every opening of the log in a running process holds `VoteLogLock`. Once the supervisor has opened the log for votes, no other opening runs.

**Rejected.** Cancelling the re-read. It shortens the race, and does not end it.

**Cost.** The entry into a set waits for an opening that has begun.

**Test.** `late_check_of_a_candidate_leaves_the_open_vote_log_intact` ends a check between a write and its fsync.

**The case's setup error.** On starved processors, its wait of 90 s for optimistic mode has timed out twice. No logs of those runs remain. Three model-made runs of a release build passed all four attempts,
and show where that time goes. Each validator reads its ledger of 0.9 GB twice, because the candidate's removal changes the set during the first read. Optimistic mode returned within 3 s of the second read each time, and
commits continued meanwhile. The reads have a third of the normal scheduling weight.

| Processors of all validators | One read | From the abort to optimistic mode |
|---|---|---|
| Four, shared with a compiler | 6 to 18 s | 16 to 32 s |
| One, shared | 9 to 15 s | 25 to 27 s |
| One, shared with further tests | 22 to 43 s | 55 to 74 s |

So the likely cause is the duration of those reads, and no stall. The timeout itself was not reproduced.
