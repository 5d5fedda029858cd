# L1: a file that 0.3.0 imported was recorded twice

**Found by** a model-made test of release 0.4.0.

**Symptom.** The rerun was refused without `--import-id`. With one, as the error advises, each row without an id was recorded again.

**Cause.** 0.4.0 derives other ids than 0.3.0, and looked up none of the earlier ones.

**Fix.** Before a new import opens, `EarlierImport` derives the earlier ids, also for other line ends, and the file is refused if the ledger may
hold its rows. The error names each record's id. A file that only shares rows with another file of 0.2.0 or 0.3.0 is accepted, because their tags differ.

**Not chosen.** Counting the rows as recorded: an identical file may be next month's payments, which is the guess that import ids removed.
Refusing every match: a recurring payment would need a `request_id` for good.

**Limits.** An edited copy of an interrupted old import is another set of rows, as under another import id. Encrypted rows are not looked up, because
their earlier id is a public hash of the plaintext.

**Test.** `test_rows_that_release_0_3_0_imported_are_not_recorded_again` and `test_a_converted_copy_of_an_interrupted_earlier_import_is_refused` in
`system_tests/test_row_results.py`, which fail without the fix.

**Cost.** The first run of an import reads its file once more, and looks up each row without an id (four ids for a row with line ends). Unmeasured.
