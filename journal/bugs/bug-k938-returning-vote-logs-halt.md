# K938: over f returning vote logs stopped all commits

**Found by.** A model-made test on real processes. Release 0.4.0 fails too.

**Symptom.** Two of four validators restarted, one after the other, without their `vote-log/` volumes, and rejoined. When both volumes were mounted, both discarded their logs, and nothing committed.

**Cause.** The returned log lacks the votes on the substitute, and the recovery made that a state loss, although the process still had the substitute's descriptor.

**Fix.** If [the last vote](bug-k929-hidden-substitute-completes-rotation.md) is in the substitute, its files are copied through that descriptor, the newest first. The test for this process's last vote still follows.

**K969, a gap in that fix,** which a model-made test found. The volume's old sync mark stayed, and lost the copy if it was torn, or named a longer version of the same file at a second return.
The mark is now copied too. The substitute's files are then renamed, because they would be an older copy of the log at the next outage.

**Test.** `test_logs_that_return_to_over_f_validators_after_their_rejoins_keep_the_later_votes`.

**Cost.** One copy of the log at the return.

**Still open.** A validator that is stopped before the mount cannot read below the mount point, and a `ledger/` is not copied. If over f validators do so at once, commits stop until they are unmounted again,
as the runbook says. Refusing to start on an empty mount point would prevent that, but would also make every lost disk wait for its operator.
`test_over_f_validators_that_restart_with_their_returned_logs_vote` is the expected failure.
