# K16b: two unreadable, unsynced sectors lost the vote log

**Found by** the model-made comparison of the documented limits with their proofs.

**Symptom.** A power loss during an fsync left two sectors of that group unreadable. The validator counted its log as lost, although it had sent no vote of
the group. On over f validators, that stops commits.

**Cause.** The parity of [K339](bug-k339-unreadable-unsynced-sector.md) restores one sector, and recovery assumed that a group with more may have been synced.
Since [L3](bug-l3-bad-sectors-drop-synced-votes.md) the mark is synced before a vote leaves, and so answers that question. Recovery did not use it here.

**Fix.** If the mark is that of the fsync directly before the group, the group is a torn tail. Release 0.4.0 does not sync its mark, so a synced mark has
another checksum, `checksum(1)`. An older, absent or invalid mark proves nothing, and the log is then lost as before.

**A related fix.** A model-made test noted that recovery rewrote only the first sector of a destroyed parity slot, so the check of S1 would report the second as damage.
It now writes both (`recovery_rewrites_both_sectors_of_a_slot_that_a_power_loss_has_destroyed`).

**What remains.** Two bad sectors of a completed fsync lose the log, which is reported. That is a loss of synced data, and any code has such a number.

**Tests.** `log_survives_a_power_loss_that_leaves_several_unsynced_sectors_unreadable` fails without the fix.
`several_unreadable_sectors_lose_the_log_unless_the_mark_shows_that_no_vote_was_sent` covers the other marks.

**Cost.** None at run time. Release 0.4.0 ignores the new mark.
