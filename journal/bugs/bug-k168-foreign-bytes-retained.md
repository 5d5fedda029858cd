# K168: foreign bytes after the head were retained for good

**Found by.** The model-made test of the storage fixes.

**Symptom.** After a start without `durable-length` and with a one-byte `00999999.segment`, backups failed and each
restart reported damage.

**Cause.** Without the record, recovery took every stored byte for synced, and wrote that length as the new record.

**Fix.** It then retains only what a certificate covers or what continues the hash chain from the head.

**Test.** `foreign_bytes_are_removed_without_a_durable_length`, which failed before the fix.
`blocks_are_retained_without_a_durable_length` checks that real blocks stay.

**Cost.** If the record and the certificates are both lost, the blocks after a damaged one are fetched again. A record
that is forged with a valid checksum is still believed, because it looks like lost certificates with a damaged block.
