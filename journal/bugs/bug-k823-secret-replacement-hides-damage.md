# K823: `replace-storage-secret` reported success on a damaged ledger

**Found by** a model-made test.

**Symptom.** With half a segment cut off, the command exited with 0. A deleted `manifest` left no damage record at all.

**Cause.** It dropped the findings of the ledger's recovery.

**Fix.** It stores them in `damage.json`, as a start does, and fails if there is one. It still replaces the secret, which a thief may know.

**Test.** `replacement_reports_and_stores_the_damage_of_a_ledger`.

**Cost.** A script sees status 1 for damage that the command has already repaired.
