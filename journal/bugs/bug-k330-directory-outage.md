# K330: an outage of a directory was taken for its loss

**Symptom.** An empty directory was mounted over `vote-log/` of two of four validators for 3 s. Both stayed `rejoining`, and nothing committed.

**Cause.** [The pins](bug-k330-late-mount-truncates-ledger.md) failed the instance, but ended with it. The recovery took the empty
directory for a lost log and started a new one there. A rejoining validator without a quorum syncs nothing, so it did not notice the return.

## Options

| The recovery accepts | Verdict |
|---|---|
| Any directory, and the pins are removed | A rotation writes to the wrong directory |
| A directory with the last sync mark | An idle validator's fresh copy has it. The validator votes there, and the original is then outdated. It does not cover the ledger |
| Any directory after a timeout | A longer outage halts the ledger as before |
| **The same device and inode, for the life of the process** | Chosen. The open descriptor keeps the file system alive, so mounting it again yields the same numbers |

`DirectoryGuard` binds the process's `Disk` to the data directory, `vote-log/`, `ledger/`, `segments/` and `index/`. The scrub's watch
compares them twice a second. There are two exceptions.

**A deleted directory** has no link, and cannot return. The ledger then recovers as at a start, since peers have its content. The vote
log waits for a directory that holds the tag of the last synced record, because `mv` between file systems copies and deletes.

**A start during the outage** cannot tell it from a loss. Refusing to start without a log would make every real loss manual, and
a rejoining validator must sync its peers' identities, so it does write to the substitute. It returns to a directory that was
in use before the substitute, according to `directory-history.json`, and has later writes than the substitute first had. The first version compared only
file times. A model-made test showed that a second start during the outage made the substitute the newer one, which halted commits (K474).
No safety depends on the test:

- If the process has synced no vote, the returned log has every vote, and the recovery equals a restart.
- Otherwise the returned log lacks votes that this process knows of. It is discarded, and the validator rejoins again.
- If the test wrongly fails, the validator waits until it is restarted.

## What remains

- A volume that returns as a copy while the original exists, needs a restart.
- Writes go by path, so a replacement between a check and its system call is not excluded. That would need `openat` throughout.

**Tests.** `system_tests/test_directory_outages.py`. Twelve of its 16 cases fail without the fix. The other four, which start during
the outage, guard against a binding that is too strict.

**Cost.** Five `stat` calls twice a second, and one per stored file at the start. Neither was measured.

**Another device number** needed a restart at first. A directory with the same inode number and creation time now counts as returned. A block-level snapshot has both too,
so a vote log must also hold this process's last vote. See `test_a_vote_log_that_returns_under_another_device_number_is_used`.
