# K214: a held lock behind a link was ignored

**Found by.** A model-made reading of the storage code.

**Symptom.** `restore` accepted a source whose `lock` is a link to a locked file, as under a running 0.1.0 validator.

**Cause.** `is_directory_locked` skipped links.

**Fix.** It tests any link to a regular file, as taking the lock does.

**Test.** `restore_refuses_a_source_whose_linked_lock_is_held`.

**Cost.** None.
