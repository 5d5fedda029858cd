# Measuring the link

The design, the experiments and the tests are model-made. All runs are single ones on a shared machine with a load average of 30 to 190.
Latency is p50 / p99 in ms.

## Problem

The pace, the grants, the relay quotas and the answers derived from `uplink_mbit_s`. On a slower link the queue formed in the network,
where nothing has priority, and [goodput collapsed](bugs/bug-k357-collapse-after-return.md) (K357).

## Options

| Option | Verdict |
|---|---|
| A congestion window per peer | The paths share one link, and the scheduler needs one rate to apply its priorities |
| Lower the rate while the delay is over a threshold | A longer route looks like a queue for 30 s, and would take the rate to its floor |
| Lower it on loss | Random loss would lower it too, and a drop-tail queue adds 100 ms first |
| The peak delivery rate, as in BBR | A validator rarely fills its link, so the estimate would be its load, and each load step would wait for probing |
| **Measure only during an overload, and let the measurement expire** | Chosen. With no overload the behavior is that of the configured rate |

A path's delay is the sum of one uplink's and one downlink's. The median over the paths isolates this validator's link, unless most links
are full. Then both directions look congested, and the busier one gives the rate.

Wrong guesses:

- Subtracting the lateness of the transport thread's last tick did not exclude a busy processor. In a saturated run of `gigabit_capacity.toml`,
  delays of 20 to 35 ms remained, and lowered estimates to 450 to 800 Mbit/s. The threshold is now 30 ms plus twice the highest recent lateness.
- The growth of one interval gave first estimates of 44 to 88 Mbit/s for a link of 60. It is now the mean of two.
- Grants first followed the slower direction. The lowest grant binds all lanes, so each underestimated uplink throttled the busy ones:
  the third row below. They now follow the downlink, and each uplink limits only its own copies.
- A downlink's rate counted only datagrams, so a validator that downloads blocks measured 6 of 65 Mbit/s. TCP now counts.

## Results

The return phase of `slow_link_return.toml`, which offers 1,000 tx/s. From the second row on, a validator that is behind only downloads,
so the gain is not the estimate's alone. The real link has 60 Mbit/s, and the busiest survivor estimated 57 to 65.

| Version | tx/s | Latency | Longest gap, s | Lost datagrams |
|---|---|---|---|---|
| ef10ebd | About 590, and then none | Stopped | Over 3 | 1 to 10% |
| Only the pace follows the estimate | 1,012 | 671 / 2,573 | 1.2 | 0.1%, the configured loss |
| Grants follow the slower direction | 1,040 | 831 / 10,943 | 0.8 | 0.1% |
| **Grants follow the downlink**, three runs at once | 1,031, 1,075, 1,001 | 893 / 3,633, 1,278 / 9,401, 1,553 / 11,320 | 0.8, 1.0, 1.3 | Up to 4% at the return |

The long waits are the busiest members' backlog, which forms when the load starts and during the outage, and drains slowly on links that the load
fills to 70%. The second row is one run at a load average of 28 and the last had 190, so we do not know whether grants from the estimate cost latency here.

`region_outage.toml` with `link_capacity_percent = 70`, at the third row's version, had a longest gap of 0.5 s and full goodput. Its p99 was
1,571 when the outage began, 1,107 while it lasted and 1,121 after the return. Catch-up took 46 s.

## Fetches

A fetch window limits the requested bytes to what the downlink carries in a round trip. A rate limit would also count requests that
nobody answers, so faulty owners could use it up; in the window, lanes take turns. The proposal after a failed open view has the same bound.
Unit tests show both limits. We measured no gain of either alone, because the workloads no longer reach them.

## Limits

Paths on TCP give no samples. A policer with no queue is found only at 10% loss, and links fall back to TCP at 5%. A link below 5% of
`uplink_mbit_s` is not measured. The first overload of a link loses datagrams for up to a second.
