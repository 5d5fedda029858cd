# K339: an unreadable, unsynced sector loses the vote log (open)

**Found by.** The model-made operations test.

**Symptom.** After an emulated power loss, the sector that each validator was writing returned EIO. All four lost their vote logs.

**Cause.** `sync-mark` is never synced, so after a power loss it is only a lower bound. Two executions leave the same readable bytes:

1. The last group was being written, and the power loss destroyed its sector.
2. It was synced and its vote was sent. Its mark was not written back, and its sector is unreadable.

Recovery must treat the second log as lost, and so the first too. Readable garbage in the second execution is already
[left to the peers](vote-log-format.md). Doing the same for EIO would extend that gap to every bad sector and read outage.

**Fix.** None. It needs a mark that is durable before each vote leaves: a second, sequential fsync per vote, which was not built.
The runbook has a manual recovery. With it the four validators committed again; that run zeroed the emulated sector itself.

**Test.** `log_survives_a_power_loss_that_leaves_an_unsynced_sector_unreadable` is expected to fail.
`unreadable_synced_group_after_an_outdated_sync_mark_loses_the_log` covers the second execution.

**Cost.** A rejoin, or a halt if more than f validators are affected.
