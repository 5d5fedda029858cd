# K135: `audit verify` named no position for an edited field in an archive

**Found by** the model-made client test.

**Symptom.** An edited `trade_id` was refused without a position.

**Cause.** An archive is verified by its last root alone.

**Fix.** After a wrong root, a second pass verifies the clients' signatures and names the first invalid one. It also compares the first
and last entries with their certificates, and names two neighbors whose heights and timestamps contradict each other. Any other edit, such as a swap
within one block, yields entries that a ledger could hold. The format has no inner hash that could locate it, so the error names the whole range.

**Test.** `test_verify_names_the_position_of_an_edited_field_in_an_archive` fails on bf8be8d.
`test_verify_names_the_position_of_an_edited_height_or_timestamp` covers the order.

**Cost.** An edited archive is read twice, with one signature verification per entry up to the edit.
