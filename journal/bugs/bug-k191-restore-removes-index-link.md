# K191: `restore` removed a linked `ledger/index`

**Found by.** The model-made test of the second group of fixes.

**Symptom.** The index was then built on the ledger's volume, where it might not fit.

**Cause.** The fix of K30 kept only the link of the segments.

**Fix.** The links of all three directories of a ledger stay. `doctor` and the disk metrics also measure the index's
volume.

**Test.** `restore_keeps_the_linked_directories_of_the_ledger`.

**Cost.** The index is still built on the segments' volume before it is installed, so that volume needs room for it.
