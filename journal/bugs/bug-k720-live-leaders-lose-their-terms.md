# K720: honest leaders lost their terms while a quorum needed every honest voter

**Found by.** A model-made trace of the seeds of `relayed_chains_with_full_pipeline` that the budget of [K650](bug-k650-announcements-sustain-a-stall.md) had moved over 5 s. One of 24 seeds exceeded that without the budget too.
K720 had no test, and was described as a live leader that is nullified as overdue with exactly q voters. All times are simulated.

**Symptom.** Nearly every honest winner of a draw lost its term about 1 s later, often by 30 to 150 ms. Each such failure gave the colluders another draw.

| Cause | Fix |
|---|---|
| A. The deadline counted until the commit. A voter gave up a term after its block was notarized, and with exactly q voters that one nullify vote prevents the finalization | It counts until the notarization. The finalization already had a deadline of its own |
| B. Colluders that had voted and announced made their batches count as held by a quorum. The leader ordered 16 MB of them at once, which some honest voters had to fetch. A leader that had only joined the nullify votes did not know of the missed deadline | After a missed deadline a batch counts as held only if every healthy validator has it, which is the criterion of the deadline. Every validator that opens a view for overdue work records the miss |
| C. An open view's block held all available batches of the colluders. Each voter built two or three such blocks, of 0.3 s each, and a flooded voter voted for the second lowest proposal | No lane has more bytes in that block than the (f + 1)-th longest |

31 validators, seeds 1 to 16 unless stated:

| Version | Mean of the longest waits, s | Seeds over 4 s | Over 5 s |
|---|---|---|---|
| Before, 24 seeds | 3.68 | 5 | 1 |
| With the budget of K650, 24 seeds | 3.86 | 11 | 3 |
| With A and B | 3.30 | 3 | 1 |
| Also announcements to everyone for 5 s after a missed deadline (not kept) | 3.48 | 4 | 1 |
| A, B, and C with a floor of 512 KiB, or 64 KiB after a failed open view (not kept) | 3.32 | 4 | 2 |
| A, B, and C with a floor of 64 KiB | 2.84 | 2 | 0 |
| The final rules, on seeds 17 to 32, which had no part in their choice | 3.29 | 5 | 0 |

The kept floor is 512 KiB / f, which is 51 KiB here, and a whole batch with four validators. A and B were not measured separately. The margin is still under a second, and an honest leader
still loses its term in some seeds, when the colluders flood a voter.

**Tests.** `leader_keeps_its_term_if_only_the_finalization_misses_the_deadline` covers A, and `open_view_omits_a_long_batch_of_one_lane_until_it_is_old` covers C. Seeds 1 and 8 of that strategy fail without the three.

**Cost.** A faulty leader can delay a batch by one more message delay. After a failed term, the backlog of the f busiest lanes commits one view later. For 5 s after a missed deadline, a healthy validator that announces
nothing limits each lane to 512 KiB in flight. The real cost at peak load is unmeasured.
