# K1027: after a kill in a rotation, a start without `ledger/` and `vote-log/` was refused

**Found by** a model-made test on real processes.

**Symptom.** Both key files were correct, but the start said that the files belong to another key.

**Cause.** The next key wrapped `storage-secret` before the retired key had signed it in `key-succession`. Without the stored sets, that signature is the only proof of the rotation, so the start used the retired key.

**Fix.** The signature is stored after the log's conversion and before `storage-secret`.

**Rejected.** Storing it before the secret is loaded. A refused start would then change a file.

**Test.** `interrupted_rotation_survives_the_loss_of_the_ledger_and_the_log`.

**Cost.** One more read of `key-succession` per rotation.
