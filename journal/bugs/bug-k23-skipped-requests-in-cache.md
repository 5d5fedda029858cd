# K23: skipped requests stayed in memory

**Found by.** The model-made stress test.

**Symptom.** One client that repeated a refused record raised the memory of all validators by 30 MB/s.

**Cause.** The cache evicted blocks by their stored length, but a block holds its skipped requests, and each entry its
whole batch.

**Fix.** A block with skipped requests, or with under 128 KiB of entries, is cached as a copy of its entries. A first
version copied every block, which raised the peak of a loaded validator by about 30 MB.

**Test.** `cached_blocks_keep_no_batch_alive`, whose first form failed with the original block kept in the cache.

**Cost.** One copy and parse of those entries on the append thread, not measured.
