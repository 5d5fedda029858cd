# K339: an unreadable, unsynced sector lost the vote log

**Found by.** The model-made operations test. After an emulated power loss, the sector that each validator was writing returned
EIO. All four lost their vote logs.

**Cause.** `sync-mark` is never synced, so after a power loss it is only a lower bound. Two executions left the same readable bytes:

1. The last group was being written, and the power loss destroyed its sector.
2. It was synced and its vote was sent. Its mark was not written back, and its sector has gone bad.

## Options

| Option | Cost per fsync | Verdict |
|---|---|---|
| Truncate at any unreadable sector beyond the mark | None | Drops the vote of execution 2 |
| Sync the mark after the log | A second, serial fsync | Exact for any number of bad sectors, but it doubles the flushes on every vote's path |
| A mark that the same fsync covers | One sector | The disk may write it before the group, so it does not tell the executions apart |
| A second copy of the group | Twice the bytes, 52 MB/s at peak | The log holds every batch |
| Parity directly after the group | One sector | A vote is one sector, so two adjacent bad sectors hide both |
| **Parity in two alternating slots near the file's start** | 8 KiB, in the same fsync | Chosen |

Parity makes it unnecessary to tell the executions apart. If one sector of the group is bad, it is restored, in either
execution. If that does not yield the group's checksum, a second sector is wrong, so the fsync had not completed. Two slots keep a
group's parity while the next one is written. A slot also states that all earlier bytes were synced. Recovery ends with an empty
slot, because it may send the votes of a torn group that it keeps. Readable garbage in one synced sector, which used to be
[left to the peers](../vote-log-format.md), is restored too.

Median time of an append and its sync in µs, on ext4 on a virtual disk that other builds were using. Five alternated runs of 400 groups:

| Group | Before | Parity | Serial fsync of a mark |
|---|---|---|---|
| 200 B | 387, 409, 371, 340, 273 | 446, 343, 2,845, 392, 314 | 697, 618, 705, 564, 614 |
| 260 KB | 805, 646, 691, 644, 506 | 713, 751, 1,781, 590, 688 | 845, 1,069, 1,344, 832, 838 |

The medians of the runs grow by 6% and 10%, against 67% and 31%. The slow third run was not investigated. A rotating disk would pay a seek.

## What remains

- A valid slot, a file of the full length, and two or more unreadable sectors in its group are still ambiguous. The log counts as
  lost, because a rejoin costs only time. The runbook's manual recovery stays for that. [K16b](bug-k16b-unreadable-unsynced-sectors.md) later removed the ambiguity.
- A synced last group is truncated if the mark is outdated and two of its sectors or its slot's go bad, other than as above. That needs
  a disk that breaks the assumption on fsync twice, in the last group before a power loss. D3 is the defense.
- A file of version 2 has no slots. The validator rotates it after its first write.

**Tests.** `vote_log/parity.rs` enumerates four states of every sector of one fsync.
`log_survives_a_power_loss_that_leaves_an_unsynced_sector_unreadable` was the expected failure. Two tests that expected a lost log after
one bad sector in the last group now expect all its records. The tests that edit a file by offset skip the parity area.
