# K181: rows of a valid file expired before they were sent

**Found by.** The model-made test of the client fixes.

**Symptom.** 3,000 rows of one trade, every second with a `request_id`, failed after 320 s at a round trip of 300 ms.

**Cause.** Since K151 a row without an id that follows one with an id waits for a commit. The whole window was signed at
once, so the lifetime of its later rows passed in the client.

**Fix.** With the links of K150 no row waits for a commit. They replace the first fix, a queue that delayed signatures, with which such a
file took 468 s against 2 s with bf8be8d. The window of K189 limits how long a signed row waits.

**Test.** `test_rows_with_and_without_ids_keep_their_order` and `test_rows_with_and_without_ids_share_blocks` in `system_tests/test_input.py`.

**Cost.** That of K150.
