# K990: a crash during a rotation left the live key on the data volume

**Found by.** A model-made test on real processes, with a kill at a random fsync. Release 0.4.0 fails too.

**Symptom.** With `--key-directory`, `next-validator.key` stayed for good, so each later snapshot of the data volume held the private key. The manual's next rotation then failed.

**Cause.** The rotation copies the next key over the link's target, and deletes `next-validator.key` last. Once both files held one key, nothing repeated that step.

**Fix.** The task that retries a failed move also performs that step, 1 s after each start or set change. It first syncs the target. It keeps the file if the link leads to it, or if only that copy outlasts a reboot.

**Test.** `copy_of_a_linked_key_is_deleted_once_the_target_is_durable`.

**Cost.** None.

**Not done.** If both key files are links, a crash between the move of the link and the deletion of the old target leaves the retired key in the key directory. It authenticates
[no file](bug-l8-retired-key-authenticates-files.md) and signs no valid vote. A stored path of that target would let an editor make the validator delete any file.
