# K848: an `after` that named an unrecorded row stopped the file

**Found by** a model-made test of release 0.4.0.

**Symptom.** The run ended with a timeout and no results, if a row's `after` was behind a rejection.

**Cause.** An `after` outside the row's trade was left to the validators, which have no entry for a refused row.

**Fix.** `Admission` holds such a row until its `after` has a result, unless that cannot fail, and refuses it unsent if the `after` has no record.

**Not chosen.** Sending the row, and failing it later: a validator that holds it could still record it ([K927](bug-k927-unrecorded-row-commits-later.md)).

**Test.** `test_an_after_that_names_a_rejected_row_fails_only_its_row` in `system_tests/test_row_results.py`, which was the expected failure, and the seeded
`system_tests/test_file_model.py`.

**Cost.** A row waited one commit for an `after` in another trade that updates a stream, until [K974](bug-k974-chain-of-updates-is-serial.md) linked it.
