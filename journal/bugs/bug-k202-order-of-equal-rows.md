# K202: a file that was resumed with other line ends was recorded out of order

**Found by.** The model-made test of the client fixes.

**Symptom.** A file had an instalment with CRLF, a handoff, and the same instalment with LF. Its LF copy was interrupted before
the handoff, and the original was resumed. The ledger had both instalments before the handoff.

**Cause.** The last row's id was that of the first row in the LF copy, so the last row counted as recorded.

**Fix.** After the look-ups, the ids are permuted among rows of the same text, so that the earliest rows have the recorded ids.
The file's set of ids is unchanged.

**Test.** `test_equal_rows_keep_their_order_when_resumed_with_other_line_ends` in `clients/python/tests/test_released_files.py`.

**Cost.** One more pass over the rows with line ends. Once all are recorded nothing is permuted, so the `--results-output` of a
further rerun may exchange the positions of such identical rows.
