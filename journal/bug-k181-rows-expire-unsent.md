# K181: rows of a valid file expired before they were sent

**Found by.** The model-made test of the client fixes.

**Symptom.** 3,000 rows of one trade, every second with a `request_id`, failed after 320 s at a round trip of 300 ms.

**Cause.** Since K151 a row without an id that follows one with an id waits for a commit. The whole window was signed at
once, so the lifetime of its later rows passed in the client.

**Fix.** `SigningQueue` lets at most 16 such rows of a trade be signed and incomplete. Other trades pass them.

**Test.** `rows_behind_many_barriers_are_signed_later_and_delay_no_other_trade` in `signing_queue.rs`, and
`test_rows_with_and_without_ids_keep_their_order` in `system_tests/test_input.py`.

**Cost.** None beyond that of K151, which remains: such a trade takes one commit per change, minutes where bf8be8d took
seconds.
