# K1028: a restore on a staged node left a ledger that its installed binary refused

**Found by** a model-made reading of the code, and reproduced with the real binary of 0.4.0.

**Symptom.** A validator had staged 0.5.0, and was down at the seal. Its operator restored a later backup into the same data directory. Each start then failed with
`ledger has format version 5, expected 1 to 4`, until the operator staged the same binary again.

**Cause.** As in [K895](bug-k895-staging-after-restore-has-no-effect.md), a start reads `staged-binary` only after it has opened the ledger. That fix covered only a staging after the restore.

**Fix.** `restore` activates the staged binary if that has the protocol of the restored ledger. It leaves no link in a directory that had none.

**Limit.** After a crash between the move of the ledger and the activation, repeat `restore` or `upgrade stage`.

**Test.** `test_a_restore_of_protocol_5_activates_the_staged_binary`.

**Cost.** None.
