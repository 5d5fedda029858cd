# K4: ten colluders delay honest requests for over 5 s (three causes fixed, one case open)

**Found by** the simulator's [search for stalls](stall-search.md), and [by a written strategy](withheld-batches.md). We traced each strategy
with a log of all votes, fetches, copies and grants. All times are simulated.

| Strategy | Cause | Fix | Longest wait before | After |
|---|---|---|---|---|
| `leader_only`, 40,000 tx/s | An unmet demand counted until it had left 0.5 s of the *current* grant unused. When it stopped counting, the grant rose fourfold, and it counted again. The busiest lane got 3 to 4 MB/s of 40 for 5 s | The allowance derives from the grant that all declarations would give | 7.2 s, seed 2 | 3.3 to 3.5 s, seeds 2 to 5 |
| `relayed_empty_batches` | A relay's quota counts bytes, and each copy costs its recipient a verification | At most 150 small batches per second and owner | 7.1 s, seed 1 | 3.1, 1.4 and 1.8 s |
| `relayed_chains_with_full_pipeline` | Forwarding may run 400 ms ahead, and overdrew the uplink budget of 30 ms that the relay's own lane waits for. One request stayed in its queue for over 3 s | Other lanes' copies do not deepen an overdraft | 3 of 6 seeds over 5 s | 1 of 12 |

The first row also includes the fix of K10; we did not measure them apart. A minimum charge per copy would not have helped on a fast
uplink, so we count batches. A refusal now also applies while its sender is silent or sees no healthy quorum. We expected that to fix the third
row, and it did not.

**Open.** In seed 5 a request waits 6.1 s. The colluders send 9.5 Gbit/s directly, to one downlink after another, and that request's validator
receives 999 Mbit/s. A lost draw follows. The core cannot stop bytes that a peer sends unasked; we did not trace that seed further.

**Cost.** While relay quotas are too high, a relay's own lane and its forwarded copies together can exceed the batch rate.

**Tests.** `batches_for_the_leader_alone_cause_no_stall_at_peak_load`, `relayed_empty_batches_cause_no_stall` and
`forwarded_copies_do_not_stop_the_lane_of_their_relay`. `relayed_chains_with_a_full_pipeline_cause_no_stall` is still expected to fail.

**Later result.** After heartbeats grew and catch-up changed, none of seeds 1 to 44 of `relayed_chains_with_a_full_pipeline_cause_no_stall`
exceeds 5 s; the longest wait is 4.96 s. The test is therefore no longer marked as expected to fail. No change addressed the cause, so the bug stays open.
