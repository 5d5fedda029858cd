# K1045: an older data volume discards a vote log that was moved since (open)

**Found by** a model-made test on real processes. It is a cost of the fix of [K1020](bug-k1020-outdated-vote-logs-fork.md), which release 0.4.0 does not have.

**Symptom.** The data volume is reverted to a snapshot from before a move of `vote-log/` and two later runs. The validator takes its current log for lost and rejoins, so two of four stop commits.
The same follows if the snapshot precedes a restore, and a clock that was once an hour ahead has raised the earlier tokens. No record is lost.

**Cause.** A log in another directory must contain the recorded token, and holds only the last two. A restore deletes both token files, so the next token has only the clock as its lower bound.

**Not fixed.** Accepting any greater token would end the first case. But the second shows that tokens can decrease, and a log that a move has left behind could then pass, which is the fork of K1020.
That variant was not built. The runbook says to delete `last-vote-log.json` after such a revert; by reading, the log is then accepted.

Since [K1060](bug-k1060-token-decreases-after-a-restore.md) a restore keeps the token, which ends the second case.

**Test.** `record_from_before_a_move_does_not_discard_the_current_log` is the expected failure of the first case.
