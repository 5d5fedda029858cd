# K1015: a validator never returned to a volume to which its directory was once moved

**Found by** a model-made test on real processes. Release 0.4.0 has it too.

**Symptom.** The content of `vote-log/` or `ledger/` was moved to a volume, which was mounted on the emptied directory. After a later start before the mount, the validator took the mount for an outage, and waited for good.

**Cause.** A returning directory must precede the present one in `directory-history.json`. The mount point has the inode of the original directory, so it came first.

**Fix.** An empty directory that is not the last one in use begins a new first use. The directory of the last vote also counts as an earlier one, which covers a `vote-log/` whose original files stay below the mount.

**Rejected.** Ordering the history by last use. The substitute of an earlier outage would then pass for the original.

**Test.** `test_validators_use_and_return_to_the_volume_to_which_a_directory_was_moved`.

**Cost.** None known.

**Limit.** If the original files stay below the mount, and the validator has voted there or used that `ledger/`, the mount looks like an outage of the original. A restart ends that wait.
