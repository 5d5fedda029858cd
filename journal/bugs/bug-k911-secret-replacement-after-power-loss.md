# K911: `replace-storage-secret` after a power loss caused a false damage record

**Found by** a model-made test.

**Symptom.** The next start logged `the stored ledger is damaged`, and recorded that in the ledger.

**Cause.** The command first opened the ledger with the new secret. The manifest's durable length then had no valid MAC, so the torn, unsynced bytes counted as synced.

**Fix.** It recovers and closes the ledger with the old secret before it stores the new one. A start after an interruption thus finds no torn bytes either.

**Test.** `replacement_after_a_power_loss_causes_no_damage_record`.

**Cost.** One more recovery from the checkpoint.

**The root cause** was that every change of the secret of a closed ledger discarded the manifest's durable length. So a start that completed a rotation after a power loss recorded false damage too,
and a second `replace-storage-secret` succeeded on a ledger that lacked a segment. The manifest now gets the new secret with the vote log, as it does in a running rotation.
See `rotation_after_a_power_loss_causes_no_damage_record` and `replacement_reports_and_stores_the_damage_of_a_ledger`.
