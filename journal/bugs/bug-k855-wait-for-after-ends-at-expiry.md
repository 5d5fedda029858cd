# K855: `--timeout-s 900` waits only 300 s for an `after`

**Found by** a model-made test of release 0.4.0.

**Symptom.** The run ends with "request expired".

**Cause.** The request lifetime is 5 minutes for any timeout.

**Fix.** The rows of a file with an `after` get a lifetime that is longer by `--timeout-s`. So they can commit that much longer after an interruption.

**Test.** `test_a_row_with_an_after_does_not_expire_before_the_timeout` in `system_tests/test_row_results.py`, which checks the lifetime instead of
waiting for it. It fails without the fix.
