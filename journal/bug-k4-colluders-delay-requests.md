# K4: ten colluders delay honest requests for over 5 s (open)

**Found by** the simulator's [search for stalls](stall-search.md), and [by a written strategy](withheld-batches.md). No test ran them.

These are single simulated runs after the fixes of K72 and K74. No commit gap exceeded 3.3 s. Runs are chaotic, so the lower figures do not show a gain.

| Strategy and load | Longest wait at bf8be8d | Now | What the run shows |
|---|---|---|---|
| `leader_only`, 40,000 tx/s | 10.9 s in 18 s | 6.3 s in 18 s, 6.4 s in 10 s | In the shorter run only the busiest member waits over 2.5 s. For 5 s after the switch has ended, goodput is below the offered load, and that member holds the backlog. Why is not traced |
| `relayed_chains_with_full_pipeline`, `world` | 9.3 s on seed 2 | 7.5, 4.9, 5.6, 3.6, 5.8 and 2.9 s on seeds 1 to 6 | On seed 1 a downlink queues up to 2.7 s. Each run above 5 s also has a lost draw (K5) |
| `relayed_empty_batches`, `world` | 6.9 s | 7.3 s, with no lost draw | Up to 1.6 million relayed copies are sent per second. The core threads then take 31 to 40 cores in sum for 3 s, while no link queues over 70 ms |

The last row confirms the earlier guess: a relay's quota counts bytes, and each copy costs its recipient's core thread a verification.
Charging each forwarded copy a minimum is the change to try. We attempted no fix this time; the earlier attempts are in
[withheld-batches.md](withheld-batches.md).

**Tests,** expected to fail: `batches_for_the_leader_alone_cause_no_stall_at_peak_load`, `relayed_chains_with_a_full_pipeline_cause_no_stall` and
`relayed_empty_batches_cause_no_stall`. The strategy that was fixed earlier has `withholding_causes_no_stall_at_peak_load`, which passes. It runs
7 s of load, because the longest wait, 3.5 s, was the same in 18 s.
