# K135: `audit verify` named no position for an edited field in an archive

**Found by** the model-made client test.

**Symptom.** An edited `trade_id` was refused without a position.

**Cause.** An archive is verified by its last root alone.

**Fix.** After a wrong root, a second pass verifies the clients' signatures and names the first invalid one. An archive has
nothing that locates an edited height, timestamp or order, so the error then names its whole range.

**Test.** `test_verify_names_the_position_of_an_edited_field_in_an_archive` fails on bf8be8d.

**Cost.** An edited archive is read twice, with one signature verification per entry up to the edit.
