# K1011: another consortium's data volume makes a start overwrite the live key

**Found by** a model-made test on real processes. Release 0.4.0 has it too. **It is open, and no fix was tried.**

**Symptom.** An editor of the data volume founds a consortium with the victim's public descriptor, rotates that key there, and copies the result to the volume. The next start moves the editor's key over
the live one in `--key-directory`. The editor learns nothing, and the ledger is not affected, but the member needs its backup of the key, or a rotation.

**Cause.** A rotation deletes the retired key once a certified set proves the rotation. The root of that proof, `genesis.json`, is on the edited volume.
K1005's fix keeps only a key that no known set has, and the other consortium's first set has it.

**What a fix needs.** A root outside the data volume: `init` or the first start stores the ledger id beside the key, and a rotation under another id keeps the replaced key.
Always keeping it would leave every retired key on disk.

**Test.** `data_volume_of_another_consortium_never_destroys_the_live_key` is the expected failure.
