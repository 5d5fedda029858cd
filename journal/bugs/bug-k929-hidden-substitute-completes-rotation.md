# K929: a rotation took a hidden vote log for the current one

**Found by.** A model-made test on real processes. Release 0.4.0 kept its secret at a rotation, and so passes.

**Symptom.** A validator started before `vote-log/` was mounted, and completed a rotation. The mount point held the substitute of an earlier outage, or the files from before a move to the volume.
After the mount, the intact log had a wrong MAC.

**Cause.** The old secret was dropped if the visible log looked complete. No file inside that directory can show that another one has later votes.

**Failed attempts.** [L8](bug-l8-retired-key-authenticates-files.md), this bug and [K930](bug-k930-secret-replacement-during-an-outage.md) each added a way in which a log can look incomplete: absent, rejoining, of a third secret.
A substitute of the same key that had rejoined passed all three.

**Fix.** One invariant: a replaced secret is kept exactly until the log with the validator's last vote has the new secret.

- `last-vote-log.json`, outside the log's directory, names the directory of the last vote. The thread of the log updates it after the first synced vote of each opening, before that vote is sent.
- A rotation and `replace-storage-secret` drop the secret only if `is_current_log` holds.
- Otherwise the next synced vote drops it, because every other log is then out of date. That needed a restart before.

**Rejected.** Keeping the secret until the next vote in every case. It needs no file, but the new key would wrap the stolen secret after each missed rotation, and an editor can put that file back.

**Tests.** `hidden_log_of_the_same_key_does_not_complete_a_rotation`, `replacement_refuses_a_hidden_log_of_the_same_key`, and on real processes
`test_a_hidden_log_of_the_same_key_keeps_the_secret_until_the_next_vote`, which fails with the earlier binary.

**Cost.** Two small reads before a process's first vote, and two fsyncs if the directory has changed. Unmeasured. After `vote-log/` is moved to another volume, `replace-storage-secret` is refused until the validator has voted there.

**Limit.** Until its first vote under this release, and in a copy of the whole data directory, no file names the directory. An intact log of the same key then counts as current.

**K939** was the same cause in `replace-storage-secret`, which a model-made test showed on real processes.
