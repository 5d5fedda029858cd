# K839: rows were reported as not recorded, and committed

**Found by** a model-made test of release 0.4.0.

**Symptom.** A file repeated a recorded stream row with other line ends, and added a plain row to its trade. The results called that row not recorded,
but the run recorded it.

**Cause.** The chain failed the successors of the conflicting update, although the recorded copy satisfied their link.

**Fix.** The fix of L24: each run of links starts from a random label, so no earlier copy satisfies a link. See [its journal
file](bug-l24-k834-link-covers-content.md) for the cost.

**Test.** `test_rows_behind_a_converted_stream_row_have_true_results` in `system_tests/test_row_results.py`, which fails on 7e72eb0a.
