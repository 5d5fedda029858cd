# K1016: lost links to a substitute's vote log were never recreated

**Found by** a model-made test on real processes. It is a gap in the fix of [K938](bug-k938-returning-vote-logs-halt.md).

**Symptom.** A validator that had voted without its volume was killed while it renewed `vote-log-links/`. No later start created them, so it had to rejoin after a restart with the volume. Over f of them halted.

**Cause.** After the first vote, only a file within `vote-log-links/` said that the directory was a substitute.

**Fix.** `last-vote-log.json` says so too, until the log is copied back.

**Test.** `lost_links_of_a_substitute_are_recreated`.

**Cost.** One field.
