# K242: retries extended the timeout of a command

**Found by.** The model-made test of the server's fixes. The fix of K220 caused it.

**Symptom.** With 8 of 13 validators running, `governance list --timeout-s 5` still ran after 120 s.

**Cause.** Each failed attempt downloaded the same answers again, at over 4 KiB/s, which counted as one arriving response.

**Fix.** The retry loops of reads, governance submissions and followers report each attempt without a result. Only the bytes since the last one count,
and only two periods with such an attempt are extended. Bytes extend a command's timeout at most 40 times, which bounds a validator that trickles them.

**Test.** `test_the_retries_of_a_command_without_a_quorum_end_at_its_timeout`, which failed before, and the tests in `crates/client/src/progress.rs`.
In the original case the commands end after 5.0 s.

**Cost.** A download that restarts just before a timeout is not extended. Nor is one that takes over 41 times `--timeout-s`.
