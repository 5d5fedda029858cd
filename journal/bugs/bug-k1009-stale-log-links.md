# K1009: `replace-storage-secret` in a substitute leaves stale links to the vote log

**Found by** a model-made test on real processes. It is a gap in the fix of [K938](bug-k938-returning-vote-logs-halt.md), before which the same steps halted too.

**Symptom.** Two of four validators voted without their `vote-log/` volumes, stopped, and ran `replace-storage-secret`. After the mount each start copied the linked log, logged `wrong MAC`, and had to rejoin.
Commits stopped until they followed the runbook. No vote was repeated.

**Cause.** Only the log's thread renews the links, and `rewrite_log` writes a new file without it. A change of the secret writes no end-of-file record into the previous file, so the stale links look like a whole log.
Only the MAC refuses them.

**Fix.** The command renews the links once it has converted the log. A first version did so for a replica too, and failed for a restored one, which has no `vote-log/`. CI found that.

**Test.** The case with `replaces_secret` of `test_over_f_validators_that_restart_with_their_returned_logs_vote`.

**What remains,** by reading, and listed with K938. An interrupted command, or `reconstruct-log` in a substitute, leaves the links stale until the next start. Start the validator once before the mount.

**Related.** The copy at a start cannot rename the hidden files, so they stay an outdated log. That has caused [K1020](bug-k1020-outdated-vote-logs-fork.md).
