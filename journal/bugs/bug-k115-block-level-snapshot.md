# K115: `restore` refused some block-level snapshots

**Found by.** The model-made operations test.

**Symptom.** It failed with `block is truncated`.

**Cause.** The kernel had written `head` back before the segment, and the copy required the blocks of the highest
certificate.

**Fix.** As in recovery, a copy ends early if the missing or zeroed bytes lie beyond `durable-length`. Offline
verification stays strict.

**Test.** `copy_ends_before_lost_blocks_only_if_they_were_never_synced`, which failed with the fix taken out.

**Cost.** None.
