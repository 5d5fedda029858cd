# L1: a file that 0.3.0 imported was recorded twice

**Found by** a model-made test of release 0.4.0.

**Symptom.** The rerun was refused without `--import-id`. With one, as the error advises, each row without an id was recorded again.

**Cause.** 0.4.0 derives other ids than 0.3.0, and looked up none of the earlier ones.

**Fix.** Before a new import opens, `EarlierImport` derives the earlier ids, also for other line ends, and the file is refused if the ledger may
hold its rows. The error names each record's id. A file that only shares rows with another file of 0.3.0 is accepted, because their tags differ. Most rows of 0.2.0 have a plain
`after`, like the untagged ones of 0.1.0, so a file that shares one of those is refused too.

**Not chosen.** Counting the rows as recorded: an identical file may be next month's payments, which is the guess that import ids removed.
Refusing every match: a recurring payment would need a `request_id` for good.

**Limits.** An edited copy of an interrupted old import is another set of rows, as under another import id. Encrypted rows are not looked up, because
their earlier id is a public hash of the plaintext.

**Mixed line ends.** If a row mixed several kinds of line end within its payload, a converted copy has lost the bytes that give its id, and [enumerating them](bug-k36-line-ends.md) failed. The record still has them. So the
command reads the first timeline page of the first 8 trades that have a row with several line ends, and derives the id from each record with such a row's text. One match refuses the file, and those releases sent rows in order.
`test_a_converted_copy_of_an_earlier_row_with_mixed_line_ends_is_refused` in `system_tests/test_import_reruns.py` was the expected failure.

**Still open.** Such a copy is accepted if no row of the old import is on those pages: it was interrupted and the copy is reordered, or each of those trades already had a page of records. Reading every timeline takes f + 1 calls for each trade,
and downloads every payload, in the first run of every file with multi-line payloads. `test_such_a_row_is_refused_behind_the_unrecorded_rows_of_other_trades` is the expected failure.

**Test.** Interrupted imports of the real releases 0.1.0 to 0.3.0 were refused after an upgrade. `a_file_of_release_0_3_0_is_told_from_one_that_shares_its_rows`
has that release's ids and tags. Also `test_rows_that_release_0_3_0_imported_are_not_recorded_again` and `test_a_converted_copy_of_an_interrupted_earlier_import_is_refused` in
`system_tests/test_row_results.py`, which fail without the fix.

**Cost.** The first run of an import reads its file once more, and looks up each row without an id (four ids for a row with line ends). It reads up to 8 pages of timelines, which wait while f + 1 validators lack a trade index. Unmeasured.
