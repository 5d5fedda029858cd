# K929: a rotation took the substitute log of an earlier outage for the final one

**Found by.** A model-made test on real processes. Release 0.4.0 kept its secret at a rotation, and so passes.

**Symptom.** A validator started before `vote-log/` was mounted, and completed a rotation. The mount point held the substitute of an earlier outage. After the mount, the intact log had a wrong MAC.

**Cause.** `replace_log_key` read the log without its MACs. That substitute had rejoined, so it counted as final, and the only secret of the original was dropped.

**Fix.** A log that the next secret does not authenticate after the conversion is not final.

**Test.** `log_of_a_third_secret_does_not_complete_a_key_rotation`. It fails without the fix.

**Still open, without a test.** A substitute of the same key is authentic, and still counts as final. The secret must then be kept unless the directory is the one that the last process used.
