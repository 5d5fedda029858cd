# K338: a power loss after a rotation left an empty key file

**Found by.** The model-made operations test.

**Symptom.** The next key was written with `cat`. After the rotation and a power loss, `validator.key` had 0 bytes.

**Cause.** The validator renamed the operator's file over the old key, and synced only the directory.

**Fix.** It first syncs the file, or the target of its link, and that file's directory. It also compares the file with the device,
because a repeated fsync succeeds after a failed write-back. On a failure the old key stays, and the move is retried.
The sync is also attempted before the vote log is rewritten under the new key.

The other renames install files that Kiravale wrote itself, or move files aside without deleting a copy.

**Test.** `old_key_stays_until_the_next_key_is_durable`.

**Cost.** Four fsyncs per rotation.
