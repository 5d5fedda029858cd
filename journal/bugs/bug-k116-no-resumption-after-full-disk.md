# K116: `backup`, `init` and `restore` could not resume after a full disk

**Found by.** The model-made operations test.

**Symptom.** After space was freed, each command refused its own partial directory.

**Cause.** Nothing distinguished an unfinished directory from a foreign one.

**Fix.** `init` and `restore --key` first write the version file under the name `init-incomplete`, and rename it last. A
repetition removes the files of the unfinished attempt, unless it holds another key. `backup` takes an empty version
file for a missing one.

**Test.** `test_init_resumes_after_a_full_disk`, `interrupted_init_is_repeated_with_the_same_key` and
`backup_resumes_after_its_first_write_failed`.

**Cost.** One more directory sync in `init`.
