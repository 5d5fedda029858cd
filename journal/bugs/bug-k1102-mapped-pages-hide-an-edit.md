# K1102: pages that another process maps hide an edit of the device

**Open. Found by** a model-made test on real processes.

**Symptom.** On ext4 with `data=journal`, another process mapped a segment and the vote log, and both were edited on the device. The check before optimistic mode,
the scrub and the log's recovery all missed the edit. Without the mapping, each found it.

**Cause.** Without direct I/O the checks evict the pages ([K1047](bug-k1047-buffered-direct-reads.md)), and `POSIX_FADV_DONTNEED` keeps mapped ones. The validator maps none of these files.

**Why it is open.** An unprivileged process cannot evict another's pages. It could only detect them, and a check that waited for them would let a backup program hold the ledger in BFT mode.

**Test.** `test_an_edit_below_a_mapped_file_is_found`, an expected failure.
