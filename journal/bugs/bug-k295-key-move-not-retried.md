# K295: a transient error left the live key in `next-validator.key`

**Found by.** The model-made operations test.

**Symptom.** One ENOSPC at the rename of a rotation caused only a warning. The documented commands of the next rotation would have overwritten the key.

**Cause.** Only a start tried the move.

**Fix.** The instance retries it, after 1 s and then at intervals of up to 60 s, while that file holds the live key. Failing the start
instead would stop a validator whose key volume stays full. The documented command no longer overwrites the file, which also covers
a move that can never succeed.

**Test.** `test_a_failed_move_of_the_next_key_is_retried`, which failed before. Its error is the EBUSY of a temporary mount.

**Cost.** None.
