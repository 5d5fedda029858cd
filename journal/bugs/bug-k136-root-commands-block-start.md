# K136: `restore` and `reconstruct-log` as root left unusable files

**Found by.** The model-made operations test.

**Symptom.** Both succeeded, and the validator's next start failed with "Permission denied".

**Cause.** Their files belong to the user who runs them.

**Fix.** Both refuse a data directory of another user, and name the `sudo` option. Changing the owner afterwards was
rejected: root would then change files in a directory that a less privileged user controls. `doctor` tests its access to
each state directory.

**Test.** `test_restore_refuses_the_directory_of_another_user`.

**Cost.** A script that runs them as root and then calls `chown` must use `sudo -u`.
