# K974: a chain of updates across trades takes one commit per row (open)

**Found by.** A model-made test of [K848](bug-k848-after-unrecorded-row-stops-file.md)'s fix, which introduced it. That fix stays, because without it a file can end with no results.

**Symptom.** With four validators on three shared cores, 1,500 updates that each name the previous row of another trade took 36.7 s instead of 0.5 s. 15,000 pairs of an
update and a row after it took 23.8 s instead of 7.7 s.

**Cause.** Such a row is not sent before its `after` has a result. And each result made the command visit every held row.

**Fix.** Only for the second cause: the held rows are visited once for all results that are ready (its gain is unmeasured). The first needs the client to link rows across
trades, so that a sent row can never commit without that very copy of its predecessor. That was not tried.

**Test.** `test_updates_chained_by_after_across_trades_share_blocks` in `system_tests/test_row_results.py` is an expected failure. It counts blocks: 100 rows take 100.
