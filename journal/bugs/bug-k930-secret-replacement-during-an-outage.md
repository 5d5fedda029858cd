# K930: `replace-storage-secret` succeeded during an outage of `vote-log/`

**Found by.** A model-made test on real processes. Release 0.4.0 fails too.

**Symptom.** The command exited with 0 beside a substitute log, or when the volume was unmounted while it ran. After the mount, the intact log had a wrong MAC.

**Cause.** It checked only that a log file exists, and discarded the result of the conversion.

**Fix.** It uses the rule of a rotation, `may_be_substitute`, before it starts. If the conversion is incomplete, it keeps the old secret and fails.

**Test.** `replacement_refuses_the_substitute_of_an_unmounted_log`, which fails without the fix. The unmount during the command has no test in the project.
