# K213: root restored into another user's empty directory

**Found by.** A model-made reading of the storage code.

**Symptom.** `restore --key` succeeded, and left files that the directory's owner could not read.

**Cause.** The owner check examined only the version file, which a new directory lacks.

**Fix.** For root it examines the directory too.

**Test.** `test_restore_refuses_the_directory_of_another_user`.

**Cost.** None.
