# K810: `doctor` as root executed the program that a link named

**Found by** a model-made test.

**Symptom.** The validator's user linked `staged-binary` to a program that only root may execute. `doctor` as root ran it. `run` did the same with `active-binary`.

**Cause.** `NextBinary::probe_link` checked who can write the target, but not who had chosen it.

**Fix.** The link must belong to root or to the caller. Its owner and its target are read from one `O_PATH` descriptor, so it cannot be exchanged in between.

A second model-made test renamed a link that root had made to a directory of that user, and linked its target to the program. Only the resolved path had been
checked. Now every directory and link on the way is.

**Tests.** `no_command_executes_the_target_of_another_users_link` and `test_a_link_through_another_users_directory_is_not_executed`, which need root.

**Cost.** With a staged or activated binary, `doctor` as root reports an error that names the user to run it as.

**Rejected.** Requiring the directory's owner too would refuse a container that runs as root on another user's volume.
