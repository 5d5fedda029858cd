# K802: one start with a wrong key lost the vote log

**Found by.** A model-made test. After a rotation, a deployment tool wrote the retired `validator.key` again. With the right key back,
the validator logged `the vote log is lost`. On two of four validators, commits stopped.

**Cause.** A start took a `storage-secret` that its key did not unwrap for damage, and renamed it. Nothing checked that the key was the
directory's. The same omission let an unknown key rebuild the indexes and end the conversion of a version-1 log, let another
validator's key replace the log, and let a running process wrap the secret by a key file that had been overwritten.

**Fix.** `storage/key_check.rs` runs before any write whenever no key unwraps the file. It refuses the start if the file has content, or if the
vote log is intact under another key and the ledger is not this key's either. A damaged or deleted file leaves the same evidence, so
the start continues, and rejoins, if the key is in the newest set and has signed the log's last vote or identity. A running process wraps
the secret only by its own key or that member's next one.

**Not done.** Reading `storage-secret.damaged`. After a later start of 0.4.0 the log has another secret, which that file would lose again.

**Cost.** A start whose ledger is missing or has another key reads the vote log once more. A directory whose `ledger/` and `vote-log/` are both another validator's needs the manual step that the error names.

**Tests.** `refused_starts.rs` in `crates/node/tests/cluster`, `start_with_the_retired_key_keeps_the_secret_file` and
`key_file_that_is_overwritten_in_a_running_process_does_not_wrap_the_secret`.

**A failed first attempt.** A running process took any pair of key files for a rotation. A second model-made test wrote the files of an earlier rotation again, and a recovery then wrapped
the secret by a retired key. Another key is now accepted only as the successor of the loaded one (`key_files_of_an_earlier_rotation_do_not_wrap_the_secret_of_a_running_process`).

**Three more triggers,** which model-made tests found.

- Another validator's key passed beside a vote log of 0.1.0, and replaced it. The log's signer now decides. So a directory that holds another validator's
  log of 0.1.0 is refused too, until that log is moved away (`released_vote_log_is_accepted_only_once_and_only_with_its_validators_votes`).
- Without a vote log, any key rebuilt the indexes. A key outside the set is now refused if the ledger names another
  (`start_with_a_wrong_key_and_no_vote_log_changes_no_file`). Another validator's key left the same files as an owner that has lost its log and its secret, so `init`, `restore` and each start
  now write `owner-public-key`, and another member's key is refused too. That first needed a ledger, as a model-made test showed (K956). A directory of an earlier release gets that file at its first start.
  It also lets a replica start after the loss of its random secret, which was refused (`test_a_restored_replica_starts_after_the_loss_of_its_random_secret`).
- Any key in `validator.key` counted as retired if `next-validator.key` held the current one. Swapped files thus deleted the new key, and an editor's key got its own vote log
  authenticated. The retired key must now be an earlier key of the same member (`start_with_swapped_key_files_changes_no_file`).
  That caused [K928](bug-k928-second-key-of-a-joining-machine.md).

**A refusal too many.** With the right key and a `storage-secret` from before the rotation, the start was refused until that key had signed a vote, and the remedy discarded the log. A log that the key's secret
authenticates now proves the owner too (`secret_file_from_before_the_rotation_refuses_no_start_and_loses_no_log`).
