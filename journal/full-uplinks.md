# Full uplinks (K357, K10, K620)

The experiments and their analysis are model-made. All ran on a shared machine with a load average of 30 to 1,000, so runs of one build
differ more than most changes do. **No change's gain was established alone.**

## Problem

`goodput_holds_when_validators_return_to_slow_links` failed on a slower machine, with 856 tx/s where it requires 895. Its load is 36 Mbit/s,
and links of 60 carry about 46, so a backlog drains only if nothing is wasted. A trace of each heartbeat showed:

| Observation | Change |
|---|---|
| Copies waited 100 to 290 ms in the owner's uplink: 80% for batches, with parity and catch-up, exceeds the pace | The batch rate falls with that wait |
| That wait counted as lane backlog, and lowered the capacity for all lanes from 46 to 22 Mbit/s | A full own uplink lowers no grant |
| A validator that was behind had a lane backlog of 29 s, and a capacity near zero | Nor does its backlog |
| Proposals passed queued batches. Voters fetched 16 MB twice, and urgent frames took up to two thirds of the busiest uplink | Fetches wait longer while links queue |
| By reading, copies for failed peers used the uplink until their links closed | Silent peers get none from a full uplink |
| The first measurement of the link was 77 to 82, and it overflowed again | Each interval of an overload measures, and the lowest counts |
| The estimate was back at 100 after 8 s, and each overflow nullified a view | It grows by 10% in 8 s, not in 4.6 |
| After bursts of loss, parity and headers added 25% in a unit test | Under 13% on a congested uplink |
| The generator's only thread fell up to 13 s behind its schedule | It has at least four |

## Results

Debug builds, several at once on ten cores beside busy loops. The p99 is that of the return phase.

| Version | Runs at once, busy loops | Passed | p99, s |
|---|---|---|---|
| Before | 4, 10 | 4 of 4 | 5.7 to 11.2 |
| Before; the generator lagged in both | 5, 8 and 20 | 0 of 2 | 15.9, 20.2 |
| The first seven changes | 5, 6 | 19 of 20 | 1.4 to 9.6 |
| Also parity | 4, 4 | 18 of 20 | 1.2 to 23.2 |
| Also the generator's threads | 5, 6 | 17 of 20 | 2.3 to 22.2 |
| The same with later changes of the release, while the test suite was built and run | 4, 4 | **12 of 20** | 2.5 to 22.4 |

In the third and fourth rows each failure was an invalid run, with a lagging generator. In the last two all runs were valid.
**That is K620, which stays open.** The validators got 1.2 to 1.7 cores, where a run alone had used 2.2. Those failures were not traced, and we did not
separate the machine's load from the generator's threads and the later changes. Earlier traces of contended runs suggest two causes:

- Twice the transport thread's lateness is subtracted from the delay, and can exceed a queue of 100 ms. One estimate stayed at 100 for 11 s.
- An uplink with a backlog sent 40 Mbit/s at a pace of 57, and send windows closed while links had room.

Tried and not kept, because up to eight runs each showed no consistent gain: one relay instead of two, no lane backlog in any grant,
70 or 140 ms more before a full uplink's send window closes, and three or four times `MAX_SEND_LAG`. The true link rate alone gave a p99 of 18 s.

Single runs of release builds, p99 in ms:

| Workload | Version | Load step | Failure | It lasts | Return | Afterwards |
|---|---|---|---|---|---|---|
| `staggered_outage.toml`, written after the first seven changes | Before | 1,130 | 3,382 | | 2,743 | 1,285 |
| The same, at the same time | Those seven | 877 | 1,987 | | 2,875 | 1,463 |
| `region_outage.toml` | Also parity | 1,018 | 1,545 | 833 | 1,052 | 632 |

In the last, optimistic mode returned after 28 s, and the lowest goodput of 5 s was 86%, when the outage began.

[Later traces](bugs/bug-k620-false-link-measurements.md) found the causes.

## K10

With the first five changes, the longest simulated wait in the second second after an outage of 6 s is 4.0 s, and its test passes.
Backlogs are still not served oldest first, and the [bound for longer pauses](bugs/bug-k10-backlog-after-a-pause.md) remains.

## Catch-up

On 31 machines, ten validators needed 26 to 58 s, some with idle processors and half-empty links. They imported whole ranges up to 3 s apart. Three ranges in flight
allow 96 MiB per latency of the slowest chunk. [Longer ranges](catch-up.md) had cost too much memory while the import was the slower step, so the limit is now eight only while
the first range waits for a chunk. With that and the changes above, they needed 20 to 24 s in one run; their links allow about 22.
Optimistic mode still returned only 60 s after the outage, which was after the load's end.

## Afterwards

The eight ranges of commit 984fe371 were reverted. With them a validator that returns after a pause grew by 152 and 163 MB, where `a_paused_validator_keeps_memory_bounded_everywhere` allows 100.
They would need a condition that holds only on long links.

CI now runs `goodput_holds_when_validators_return_to_slow_links` after its other jobs, unchanged. That separates the slow link from the processor contention of K620, which stays open.
A model-made review found that less strict, so CI also runs it beside the other jobs, as an expected failure that may pass.
