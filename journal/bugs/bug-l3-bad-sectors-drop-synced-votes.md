# L3: two bad sectors after a power loss silently dropped synced votes

**Found by.** A model-made test. A sequencer lost power after a vote, and two sectors of its last synced group then read as garbage. It voted on with no Rejoin.

**Cause.** `sync-mark` was never synced, so recovery took a group that its parity could not restore for an incomplete fsync.
[K339](bug-k339-unreadable-unsynced-sector.md) had rejected the exact fix for its cost. That decision is reversed.

**Fix.** The mark, and its name, are synced after the log and before any vote is sent. A mark is written only after its group's fsync, so an invalid or unreadable
mark also counts the last group as synced. No format changes, and a log without a mark opens as before.

**Rejected.** Counting the log as lost whenever a valid slot's group does not verify. It needs no fsync, but an ordinary power loss of all validators would lose all logs.

**Cost.** A second, serial fsync for each group, and so for each vote. Median time in µs of the same system calls from a script, in five alternated runs of 100 groups,
on a virtual disk that builds were saturating:

| Group | Before | With the mark's fsync |
|---|---|---|
| 4 KiB | 541, 747, 738, 576, 722 | 631, 1,014, 1,066, 1,053, 1,364 |
| 256 KiB | 1,786, 1,592, 2,168, 1,347, 1,962 | 3,219, 3,310, 2,351, 2,192, 1,942 |

On a disk whose flush dominates, the time doubles. Commit latency was not measured. The load simulator still charges one fsync per group.

**A second fix.** A loss was still silent if the mark, the last group's slot and that group all went bad. No slot is written beside a torn mark, so an invalid mark with an invalid slot now loses the log, which is reported.
Recovery first repairs a torn mark, so that two power losses in a row do not leave both (`synced_record_is_not_dropped_silently_with_its_slot_and_the_mark`).

**A third fix.** In the first two groups of a file, an unused slot was zero. If that slot and the group read as zeros, the files equaled those of a power loss that has torn the previous mark.
A new file now starts with two empty groups, so no slot is ever unused. That needs no further fsync, and no reader changes. The test above covers those groups, which were its expected failure.

**What remains.** D3 is the defense if the mark is deleted or rolled back, or if it is invalid while both slots and all groups of a file read as zeros.
Several unreadable sectors in the last synced group still lose the log, which is reported.

**Test.** `synced_record_is_not_dropped_silently_after_a_power_loss_and_any_bad_sectors`. Four tests that crash at every file operation count the new fsyncs.
