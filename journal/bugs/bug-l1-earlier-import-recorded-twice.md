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
command reads the whole timeline of each trade that has a row with several line ends, and derives the id from each record with such a row's text. One match refuses the file.

**Failed attempt.** Only the first page of the first 8 such trades was read. That missed a reordered copy of an interrupted import, and a trade that already had a page of records.
No cheaper filter is exact: a converted copy looks like any other file, and a client of an earlier release can have sent its rows at any time.

`test_a_converted_copy_of_an_earlier_row_with_mixed_line_ends_is_refused` and the two tests `test_such_a_row_is_refused_behind_...` in `system_tests/test_import_reruns.py` fail without these fixes.

**Test.** Interrupted imports of the real releases 0.1.0 to 0.3.0 were refused after an upgrade. `a_file_of_release_0_3_0_is_told_from_one_that_shares_its_rows`
has that release's ids and tags. Also `test_rows_that_release_0_3_0_imported_are_not_recorded_again` and `test_a_converted_copy_of_an_interrupted_earlier_import_is_refused` in
`system_tests/test_row_results.py`, which fail without the fix.

**Cost.** The first run of an import reads its file once more, and looks up each row without an id (four ids for a row with line ends). That is unmeasured.
It also reads a timeline from f + 1 validators for each trade with a plain row that has several line ends and no `request_id`, 32 at a time, and waits while they lack a trade index.
A file of 10,000 such trades takes 8.4 to 8.6 s instead of 0.5 to 0.6 s on one loaded machine (three alternating runs; a debug build against a release build). The default read budget allows 1,900 trades a second.
At a round trip of 300 ms, the three round trips of each read allow about 35 a second, which is unmeasured. A rerun reads no timeline.
