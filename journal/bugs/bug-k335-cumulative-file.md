# K335: a cumulative file recorded a payment again

**Found by.** The model-made client test. Release 0.2.0 has it too.

**Symptom.** February repeated January's instalment, with `--matching-rows new`. A file of both months with `existing` recorded a third.
Also, a row that was recorded with a `request_id` is recorded again by a file that omits the id. Both exited with 0.

**Cause.** Only ids that follow from a row's content matched it. Another file's scoped id, and an explicit id, do not.

**Fix, for scoped ids.** A file is matched by text if an unrecorded row repeats one that another file has recorded, and that match now includes
other files' scoped records. Those after the file's own first record do not count, so that a resumed run drops no row.

Matching alone would drop a payment: February, extended by a second instalment, also has two identical rows and two records. So the file is
refused, with each record's id (K346). The finder's script expects status 0, and so needs those ids.

**Test.** `test_a_cumulative_file_matches_scoped_records` and `test_a_repeated_row_is_refused_if_the_file_lacks_rows_of_the_matching_files`
in `system_tests/test_input.py`. All five cases failed before.

**Cost.** Such a file has the costs of K36: it needs the trade index, and one more commit. A cumulative file is refused until
its repeated rows have ids. Any file with both foreign and unrecorded rows is read once more.

## Still open: explicit ids

No fix was built, because each option fails by design:

| Option | Why not |
|---|---|
| Match every file by text | Every look-up by id answers as it does for a new file, so nothing selects the files that need it. All would depend on the trade index, which lags after a peak |
| An index by content | A new stored format, filled from the whole ledger |
| A second entry under the derived id | Subscribers get records that nobody submitted, and existing records have none |
| Match explicit ids only in files that are matched by text | An unrelated multi-line row would decide whether a payment is recorded |

The manual now states the rule. The expected failure is `test_a_row_that_has_lost_its_request_id_is_not_recorded_twice`.
