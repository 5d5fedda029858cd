# K1091: the simulators' index let a request follow a rejection

**Found by.** `early_lookups_build_the_blocks_of_a_serial_index`, in its first run: the reference recorded one entry more than the ledger.

**Cause.** `MemoryIndex::find_link_hash` returned the ordinary link of a committed rejection, where the stored index returns that of rejections (R1).
Only tests and the simulators use `MemoryIndex`, so no validator was affected.

**Fix.** It remembers which entries are rejections.
