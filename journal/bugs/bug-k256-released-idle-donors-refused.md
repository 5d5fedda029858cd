# K256: `reconstruct-log` refused idle donors of a released version, and named no remedy

**Found by** the model-made test of the core fixes. Logs of either release, copied just after a set change, counted as "0 distinct validators".

**Cause.** Such a log has neither an identity (K127) nor a vote of the current set, so the command cannot tell two donors from two copies of one.
Counting them unchecked could lose commits, so the refusal stays.

**Fix.** The error and the runbook name the missing step: one start of each donor with this release logs its identity, and needs no quorum.
We ran that on processes with logs of both releases, and the ledger resumed.

**Test.** `reconstructed_logs_resume_a_ledger_that_lost_more_than_f` checks only the message, and fails without it.

**Cost.** One more step for such donors.
