# K134: `get --from` denied a record that a partial archive holds

**Found by** the model-made client test.

**Symptom.** With a `--client` that was registered before the first position, it printed "found no such entry".

**Cause.** A key of an unknown member was treated as a key of another member.

**Fix.** If the archive holds the id and cannot show the member of either key, the error says so and names the positions.

**Test.** `test_a_partial_archive_does_not_deny_a_record_of_an_unknown_member` fails on bf8be8d.

**Cost.** None.
