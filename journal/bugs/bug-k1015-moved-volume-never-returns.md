# K1015: a validator does not return to a volume to which its directory was once moved

**Found by** a model-made test on real processes. Release 0.4.0 has it too. **It is partly open.**

**Symptom.** The content of `vote-log/` or `ledger/` was moved to a volume, which was mounted on the emptied directory. After a later start before the mount, the validator takes the mount for an outage, and waits until a restart.

**Cause.** A returning directory must precede the present one in `directory-history.json`. The mount point has the inode of the original directory, so it comes first.

**Fix for `vote-log/`.** The directory of the last vote counts as an earlier one. That covers every validator that has not voted in the mount point, and so over f that wait for a Rejoin.

**Open** for `ledger/`, and after a vote in the mount point.

| Attempt | Verdict |
|---|---|
| An empty directory that is not the last one in use begins a new first use | Built, and undone: a restore empties the volume too, which caused [K1031](bug-k1031-volume-abandoned-for-mount-point.md) |
| Order the history by last use | By reading, the substitute of an earlier outage would pass for the original |
| Prefer the root of a mount | Not built. It fails for a wrong volume that hides the original |

**Tests.** `test_validators_use_and_return_to_the_volume_to_which_a_directory_was_moved`. `test_validator_returns_to_the_volume_to_which_its_ledger_was_moved` is the expected failure.

**Cost.** None known.
