# K58: two concurrent runs both counted every row as new

**Found by.** The model-made command test.

**Symptom.** Two runs of one file of 8,000 rows each reported 8,000 new rows. The ledger had 8,000.

**Cause.** "New" meant "above the head at the start of the run".

**Fix.** Both runs sign identical bytes, so neither can know which came first. The output now says only what was recorded
before the command began: `new_count` is gone, and `is_existing` replaces `is_new`. A random nonce per run would tell the
signatures apart, but needs a custom nonce derivation for members' signing keys, which is too high a risk for a count.

**Test.** `test_a_run_does_not_claim_to_have_recorded_a_row` in `system_tests/test_input.py`, which failed with bf8be8d.

**Cost.** Programs that read either field must change.
