# K36: a file with converted line ends was recorded twice

**Found by.** The model-made command test.

**Symptom.** A CSV file of three payments with two-line payloads was submitted, converted from LF to CRLF, and submitted
again. The ledger had six payments.

**Cause.** A row's id hashed the line ends inside its payload.

**Fix.** The id hashes a UTF-8 payload with LF line ends; the recorded payload is unchanged. A recorded row that differs only
in line ends is no conflict.

That changes the ids of payloads with CR, which both releases may have partly submitted. So such a file is also looked up
under the released derivation, as it is, with CRLF and with CR. If one of those shows the file's own tag, the whole file
keeps those ids, so that rows still in flight are not repeated. Other rows found there count as another file's, as those of
9913da4 always did. Keeping the released ids and only adding look-ups was rejected: it misses a converted copy that runs
concurrently, and an original with mixed line ends.

**Test.** `test_line_ends_in_payloads_do_not_change_a_file` in `system_tests/test_input.py`, which failed with bf8be8d, and
`clients/python/tests/test_released_files.py` for files that either release began.

**Cost.** A row with a line end is hashed four times, and looked up under three or four ids. A file that an earlier release
began with mixed line ends in its payloads, and that is then converted, cannot be recognized: its ids depend on bytes that
are gone.

**Rows in flight.** The first fix kept the released ids only for a tagged file. A CRLF file that was resumed at once after 9913da4
was killed then had 360 rows twice. Any recorded row with a line end now selects its ids, and 12 such runs with both releases had no
duplicate. If no such row is recorded yet, the ledger cannot show the earlier run: let that run's requests expire before resuming.

**Revised.** `bug-k175-released-row-ids.md` restores the released ids, which closes the case of rows in flight for an unconverted
file, except for a CSV cell with mixed line ends. It lists the cases that remain, and their tests.
