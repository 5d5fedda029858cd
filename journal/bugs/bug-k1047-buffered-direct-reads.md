# K1047: the ledger's checks read the page cache where O_DIRECT is buffered

**Found by** a model-made test on real processes.

**Symptom.** On ext4 with `data=journal`, a payload was edited on the device. Optimistic mode returned, and the scrub found nothing while the page was cached. The recovery of the vote log had the same gap.

**Cause.** `bypass_cache` evicted pages only if setting `O_DIRECT` failed. ext4 accepts the flag, and reads the cache for journaled, encrypted or inline data.

**Fix.** It asks `statx` for `STATX_DIOALIGN`, and trusts the flag only if that reports alignments which divide 4,096. Otherwise it syncs the file and evicts the range.
The range is rounded to whole folios, which are all that the kernel evicts. Evicting the whole file, as before, would empty the cache of a large index at each MiB of its scrub.
`doctor` warns of ZFS and FUSE, whose own caches neither method reaches. That warning was not run.

**Test.** `test_an_edit_below_journaled_ext4_is_found`, for a segment and for the vote log.

**Cost.** One `statx` per read. Before Linux 6.1, and on file systems that give no answer, each read also takes an `fdatasync` and evicts its range. That was not measured.

**Limit.** A page that the journal has not yet written to its block cannot be evicted. That write then replaces the edit.
