# K911: `replace-storage-secret` after a power loss caused a false damage record

**Found by** a model-made test.

**Symptom.** The next start logged `the stored ledger is damaged`, and recorded that in the ledger.

**Cause.** The command first opened the ledger with the new secret. The manifest's durable length then had no valid MAC, so the torn, unsynced bytes counted as synced.

**Fix.** It recovers and closes the ledger with the old secret before it stores the new one. A start after an interruption thus finds no torn bytes either.

**Test.** `replacement_after_a_power_loss_causes_no_damage_record`.

**Cost.** One more recovery from the checkpoint.

**Not done.** A start that completes a key rotation right after a power loss also opens the ledger with a new secret. No test has shown a false record there.
