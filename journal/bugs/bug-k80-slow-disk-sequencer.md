# K80: a sequencer with a slow disk was never replaced

**Found by** the model-made core test: 29 commits/s, against 780 in plain BFT mode.

**Cause.** The only complaint about speed was the deadline of 1 s, which two syncs of 400 ms meet.

**Fix.** Validators complain once the sequencer has reported a sync far above a quorum's for 3 s and four blocks (A1). The abort
counts against it in the next choice. A validator with such a disk also reports longer round trips, so it is not chosen in the first place.

**Test.** `slow_disk_aborts_once_and_only_at_the_sequencer` fails without the fix. It also requires that a slow voter, or slow
disks everywhere, cause no switch.

**Cost.** One switch when the sequencer's disk becomes slow.
