# K1031: a validator leaves its volume for the mount point

**Found by** a model-made test on real processes. **It is partly open.**

**Symptom.** A validator had once run in the mount point of `vote-log/`, and was later restored or given a new disk. When the volume was unmounted, it copied its log to the mount point, and never returned.
After a restart with the volume it had to rejoin. Over f of them halted.

**Cause.** The volume followed its mount point in `directory-history.json`, so the mount point passed for the returning original.

**Fix for a restore.** That order came from a rule against [K1015](bug-k1015-moved-volume-never-returns.md), which is undone.

**Open** for a new disk, which is later in the history anyway. The options are those of K1015. The log stays intact in the mount point, and a copy of it to the volume is accepted.

**Test.** `test_validator_never_leaves_its_emptied_volume_for_the_mount_point`, whose case `has_new_disk` is the expected failure.

**Cost.** A part of K1015 is open again.
