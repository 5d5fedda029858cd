# K82: one flipped bit and a rebuild filled the disk

**Found by.** The model-made storage test.

**Symptom.** A rebuild moved 1,483 MiB to `discarded/`, and catch-up then failed with ENOSPC.

**Cause.** Recovery cut everything after the damaged block, and the limit of `discarded/` applied to each file alone.

**Fix.** The later blocks stay in place ([K20](bug-k20-read-outage.md)), and catch-up keeps only the bytes that differ.
The limit applies to the whole directory.

**Test.** `rebuild_past_a_damaged_block_needs_only_its_range_and_discards_only_the_damage`, which failed with the fix
taken out.

**Cost.** One restart within the process, which the log calls a disk failure, and the new file `retained-certificates`.
