# K930: `replace-storage-secret` succeeded during an outage of `vote-log/`

**Found by.** A model-made test on real processes. Release 0.4.0 fails too.

**Symptom.** The command exited with 0 beside a substitute log, or when the volume was unmounted while it ran. After the mount, the intact log had a wrong MAC.

**Cause.** It checked only that a log file exists, and discarded the result of the conversion.

**Fix.** It uses the rule of a rotation, [`is_current_log`](bug-k929-hidden-substitute-completes-rotation.md), before it starts. If the conversion is incomplete, it keeps the old secret and fails.

The first attempt started beside a log of another secret, and its second run then dropped the kept secret. Such a log is now refused too.

**Tests.** `replacement_refuses_the_substitute_of_an_unmounted_log` and `replacement_refuses_a_log_of_another_secret`. The unmount during the command has no test in the project.
