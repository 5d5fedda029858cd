# K958: a suspended `audit compare` blames an honest validator

**Found by.** A model-made test of the fix of K946, on real processes.

**Symptom.** After SIGSTOP for longer than `--timeout-s`, it reported f validators as not answering.

**Cause.** The first readers to wake compared the elapsed time with the waits that the others had recorded before the suspension.

**Fix.** A wait counts its intervals of 250 ms, so a suspension is one interval.

**Test.** `test_a_suspended_comparison_blames_no_validator` in `clients/python/tests/test_faulty_server.py`. It fails without the fix.

**Cost.** None.
