# K974: a chain of updates across trades takes one commit per row

**Found by.** A model-made test of [K848](bug-k848-after-unrecorded-row-stops-file.md)'s fix, which introduced it.

**Symptom.** With four validators on three shared cores, 1,500 updates that each name the previous row of another trade took 36.7 s instead of 0.5 s. 15,000 pairs of an
update and a row after it took 23.8 s instead of 7.7 s.

**Cause.** Such a row is not sent before its `after` has a result. And each result made the command visit every held row.

**Fix.** The row is linked to the pending request of its `after` (`client/src/ordering/row_links.rs`). Only that request satisfies the link, so the row is sent at once, and can never commit if its predecessor
fails. If that request has no unique `after`, the row is signed once it has a result, and its own successors are still linked. The held rows are visited once for all results that are ready.

If another run records a linked row first, every link behind it breaks, and those rows take one commit each. So at most 128 are linked at a time, and no more until all have results.

| Option | Why not |
|---|---|
| One chain for both trades | A failure would also fail the later rows of the first trade |
| Repair all links after one look-up | It needs an order of repairs across chains, for a case that only a concurrent or interrupted run has |

**Tests.** `test_updates_chained_by_after_across_trades_share_blocks`, which was the expected failure, and `test_a_chain_across_trades_ends_at_its_rejected_row_for_good` in `system_tests/test_row_results.py`.
`test_file_model.py` has such rows with interruptions and concurrent runs.

**Cost.** The entry of such a row has a link or a label as its `after`. A chain takes two commits for 128 rows.
