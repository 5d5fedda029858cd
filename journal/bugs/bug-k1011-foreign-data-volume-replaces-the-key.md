# K1011: another consortium's data volume made a start overwrite the live key

**Found by** a model-made test on real processes. Release 0.4.0 has it too.

**Symptom.** An editor of the data volume founds a consortium with the victim's public descriptor, rotates that key there, and copies the result to the volume. The next start moved the editor's key over
the live one in `--key-directory`. The editor learned nothing, and the ledger was not affected, but the member needed its backup of the key, or a rotation.

**Cause.** A rotation deletes the retired key once a certified set proves the rotation. The root of that proof, `genesis.json`, is on the edited volume.
K1005's fix kept only a key that no known set has, and the other consortium's first set has it.

| Option | Verdict |
|---|---|
| Require a MAC or a signature of the retired key on the data volume | The editor gets one from an earlier start with its genesis file |
| Always keep the replaced key | Every retired key stays on disk |
| Refuse a start or a move under another ledger id | It stops a member that has reused its key directory |
| **Store the ledger id beside the key, and keep the replaced key under any other** | Chosen |

**Fix.** `storage/key_directory.rs` creates `ledger-id` beside the target of a linked `validator.key` at `init` and `restore`. It never replaces that file.
A rotation deletes a linked key only if the file names its ledger. The link is now resolved once, for both the check and the deletion.

**A second bug.** Keeping a key needed a hard link, which Linux refuses for another user's read-only file, so such a key was never moved. It is now copied within its directory.
If both key files are links, the old target simply stays, so a read-only key directory needs no write.

**Tests.** `data_volume_of_another_consortium_never_destroys_the_live_key`, the former expected failure; `only_a_rotation_in_the_ledger_of_init_deletes_a_key_of_the_key_directory`;
`test_a_rotation_keeps_another_users_key_without_a_ledger_id`.

**Cost.** One new file. A key directory without it, or with another ledger's, keeps its retired keys until the operator deletes them.

**The first fix was incomplete.** A key directory of release 0.4.0 took its ledger id from the data volume of its first start. If the editor preceded that start, the first rotation kept the key, and a second edit deleted it.
Since 0.6.0 only `init` and `restore` create the file, and `restore` not from the data volume's own genesis file. A directory without it keeps each retired key, and `doctor` says how to bind it.
`foreign_data_volume_at_the_first_start_never_destroys_the_live_key` was the expected failure, and now passes.
