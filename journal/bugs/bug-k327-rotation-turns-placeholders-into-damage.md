# K327: a key rotation turned certificate placeholders into damage

**Found by.** K296 had left it open.

**Symptom.** A validator was restored from a backup without the certificates of 100 MB, and rotated its key before its first scrub. It logged "the stored ledger is damaged".
Without the rotation it only fetched them.

**Cause.** Placeholders and erased records have a MAC under the storage key, which a rotation changes. Recovery accepted only short runs of another key's erased records.

**Fix.** The rotation, which has both keys, rewrites each such record that the old key authenticates. Accepting any key after a rotation would let an editor hide removed certificates.

**Test.** `a_key_rotation_neither_causes_nor_hides_damage_in_a_gap`, which fails without the rewrite. The case above now passes too.

**Cost.** A rotation reads `certificates` once more.
