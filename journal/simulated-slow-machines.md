# Slow machines in the load simulator

The runs and this analysis are model-made. Each figure is one run unless it says otherwise, and the runs are chaotic.

## Problem

On separate machines release 0.5.0 committed nothing for 35 s with 33 of 100 validators down, and carried a fifth of its load with ten of 31 down and one slow
([limits-of-0.5.md](limits-of-0.5.md)). The load simulator's longest gap in the first case was 1.8 s, and it could not run the second. Two rounds of fixes had been tuned against it.

## What was added

| Addition | Model | Not modeled |
|---|---|---|
| Stops: `pause`, `flap`, `slow_cpu`, steal time | Threads, timers and the uplink's scheduler stop. Before, queued work went on during a pause | The host takes single cores. Here it takes the whole machine |
| The cost of a virtual machine | 16.5 us per packet in the transport thread, the kernel and the tunnel; 2 ms per fsync; all costs times 1.3 | The tunnel uses cores, but delays no packet |
| The socket | 4 MiB. A lost frame is requested and resent, and later control frames wait. A stop of 3.5 s closes the connections | Loss and slow start on TCP, and the fallback of a link to TCP |
| The downloader | The node's `SourceSelector`, which moved to `crates/flow`, with headers, chunks, hedging and the server's pacing | Shared chunks among downloaders |

The rest of the node's downloader is asynchronous code around real files and sockets, so the simulator has its own state machine for that.
The checks per second are counted: the shared committee logs each signature, and each validator has its own cache of them.

## Calibration

The costs come from the shares in [where-the-time-goes.md](where-the-time-goes.md), and the steal time from its worst machine (47%) and from the mean of the first 90% (6%).
Nobody measured the length of a burst, so that is fitted to the runs without a stall. Latency is p50 / p99 in ms, on the core of 0.5.0.

| 31 validators, 40,000 tx/s | Calm | Ten down | Cores per validator |
|---|---|---|---|
| Measured | 328 / 536 | 567 to 680 / 943 to 1,278 | 1.2 |
| Bursts of 20 ms, costs times 1 | 359 / 490 | 810 / 1,100 to 1,400 | 0.92 |
| 10 ms, times 1.3 | 370 / 510 | 790 / 2,000 | 1.15 |
| **5 ms, times 1.3** | 349 / 450 | 690 / 1,100 to 1,600 | 1.18 |

| 100 validators, 10,000 tx/s | Measured | Bursts of 60 ms | 120 ms |
|---|---|---|---|
| Calm | 492 / 816 | 422 / 704 | 474 / 1,033 |

That cluster therefore gets bursts of 90 ms. We do not know which 33 validators crashed, or which one was slow. The workloads take the first 33, and validator 12.

## What it reproduces

| Case | Measured | Simulated, core of 0.5.0 | Verdict |
|---|---|---|---|
| Ten of 31 down, one at a quarter speed | 7,668 tx/s, a gap of 5.0 s, control traffic from 12 to 52 Mbit/s. Another run had 25,274 tx/s | 14,094 tx/s, 2.3 s, from 13 to 41. With one resend for both channels: 20,031 and 6.8 s | Reproduced |
| The same with three | | 2,840 tx/s, 8.0 s | |
| 33 of 100 down, 40,000 tx/s | No commit for 35 s, 86 Mbit/s of control traffic | Gaps of 3.6 s; in another run 7.7 s, until the end. 91 to 104 Mbit/s | **Repeated stalls, but no lasting halt** |
| The same at 20,000 tx/s | The same | 2.7 s, 76 to 83 Mbit/s | The same |
| `hub_outage_with_slow` | 8,400 to 11,700 tx/s, p99 27 to 38 s | 11,500 tx/s in phase 2, then all of the load; p99 8 to 11 s | **Only in part** |
| `quorum_with_slow`, p99 of phases 2 to 4 | 2,216; 898; 2,807 | 1,108; 860; 3,837, before the emulated downlink dropped datagrams | Reproduced |

We did not raise the steal time until the halt appeared, because no measurement supports a higher value. Two untested guesses for the rest: the tunnel of a starved
machine delays packets, and on one machine the losses lower the link estimate.

**One machine is harder than it looks.** Its emulator runs inside the validators. A stopped one holds the packets that it has in flight, and on resuming passes 150 ms of input
at once through a downlink with a queue of 100 ms. Before `--shared-machine` modeled that, the hub's p99 was 4 to 6 s at costs of 1 and at least that at 1.5 and 2, with all of the load.

## Which addition is needed

Ten of 31 crash in BFT mode, and 2.3 s later one more slows to a quarter. The table has the next 7 s.

| Machines | Socket | Goodput, of 40,000 tx/s | Longest gap, s | Control, Mbit/s |
|---|---|---|---|---|
| The default: no cost per packet, no steal time | 4 MiB | 38,971 | 0.2 | 8 |
| Virtual, no steal time | Unlimited | 27,763 | 0.8 | 20 |
| Virtual, no steal time | 4 MiB | 21,757 | 1.5 | 39 |
| Virtual | Unlimited | 4,590 | 5.2 | 45 |
| Virtual | 4 MiB | 4,200 | 5.0 | 47 |

| Addition | Ten down, one slow | 33 of 100 | The hub |
|---|---|---|---|
| Lost processor time, with the cost per packet | **Needed.** The transport thread needs over 0.3 cores and gets 0.25. Stops alone do no harm | **Needed.** Gaps are 1.4 s with bursts of 20 ms and costs times 1, and 3.6 s with 60 or 90 ms | **Needed,** with the emulator |
| The socket | Adds to it without steal time, and nothing with it | Little: 2.3 s without it, and 3.6 s with it | 4 MiB does not overflow. With 208 KiB, goodput was 12,000 to 13,700 |
| The downloader | Not needed: nothing is downloaded during the collapse | Not isolated. Downloads are requested during the outage | Not needed, for the same reason |

We had expected the socket to be the cause. It only turns a backlog into losses: the cause is that peers keep sending to a validator that cannot read it all.

## Cost of a run

The profile is flat. Copies of tasks took 9 to 11%, the event heap 3 to 7%, and no other function over 4%. The recipients of a batch now share one copy, and the kernel is charged once per
64 packets. We did not time those alone. On a busy machine the hub takes 2 minutes, the 31 validators 4, and the 100 take 5 to 12. The short case above takes 45 s.

## Protocol 6, before and after

| Goodput in tx/s; p50 / p99 in ms; longest gap | 0.5.0 | Header votes alone | With shedding (C7) | The same, with [downloads on their own thread](simulated-download-thread.patch) | Target |
|---|---|---|---|---|---|
| Ten of 31 down, one slow | 14,094; 2.3 s | 19,244; 3.3 s | 36,937; 1,261 / 3,537; 1.1 s | 39,790; 710 / 3,072; 0.7 s | 40,000; p99 1,500 |
| Its control Mbit/s, packets and checks, as multiples of healthy BFT mode | 3.2; 2.0; 0.2 | 2.8; 1.7; 0.2 | 1.2; 0.9; 0.6 | 1.1; 1.0; 0.9 | 1.5: **met** |
| Three slow | 2,840; 8.0 s | 19,811; 7.4 s | 37,767; 1,383 / 2,851; 1.2 s | 39,500; 930 / 2,400; 1.2 s | The same |
| The hub, p99 of phases 2 to 4 | 8,183; 9,707; 11,364 | 8,200; 11,820; 8,872 | 2,805; 1,699; 1,116 | 2,750; 2,065; 1,168 | 2,000; 1,500; 1,500 |
| 33 of 100 down at 20,000 tx/s, gap and the last phase | 2.7 s | 2.8 s; 2,613 / 5,078 | 1.6 s; 1,892 / 2,982 | 2.6 s; 2,218 / 4,565 | 2.5 s; p99 1,500 |
| The same at 40,000 tx/s | 3.6 s | Not run | Did not finish | Did not finish | The same |

The collapse is gone, and **every p99 target but the hub's last is missed.** The model changed between the columns, as the table below says. The first two of the hub have the larger queue of streams.

| What remains | Cause |
|---|---|
| The p99 with one slow validator | It takes about 3 s to shed for good. Over the next 37 s, with the patch, most seconds had a p99 of 1,000 to 1,450 and its lag stayed near 120 blocks |
| The hub's gaps of 1 s | The term of a dead or shedding leader fails, and each round needs the votes of the slow validators. The terms of validator 14, an honest leader in Sao Paulo, fail too, which we did not trace |
| The hub's p99 of 2.3 s in optimistic mode | It is confined to the first 3 s of the slowness, and all members have it. Not traced |
| 100 validators | Announcements are 30 of the 50 Mbit/s of control traffic per validator. The calm phase already has a p99 of 3.6 s |

| Error of the model | Wrong conclusion | State |
|---|---|---|
| One resend for control frames and batches | A slow validator's votes waited for megabytes | Fixed |
| A whole download counted as the queue of an emulated downlink, where each stream has 4 ms | Honest terms failed in the hub, with gaps of 3.4 s | Fixed |
| Downloads ran on the transport thread, and really have their own | A shedding validator stayed saturated | **The patch.** With it `two_slow_validators_of_a_quorum_shed_until_they_are_fast_again` fails: the term of validator 14 ends in its measured phase, which then has 89% of the load, for a limit of 90%. That was before validators that shed stopped running timers. Run it again, and then apply the patch |

## Colluding leaders

The sequencer and nine validators at fixed sites collude, on `search/world.toml` with 3 s of idle time and 4 s of load. Each cell has the seeds of 100 in which a request waited over 5 s, and the longest wait.

| Strategy | 0.5.0 | Slots, then recovery leaders | Recovery leaders after an abort too | Cost of a colluder's term |
|---|---|---|---|---|
| `starved_voters` | 0; 3.3 s | 10; 7.5 s | **6; 5.8 s** | 1.1 s |
| `omitted_lanes` | 0; 4.0 s | 1; 5.3 s | 0; 4.2 s | 0.9 s |
| `stalling_leaders` | 0; 2.8 s | 1; 5.3 s | Not run | 0.6 s |
| `late_proposals` | 1; 5.2 s | 0; 3.8 s | Not run | 0.6 s |

**Agreed leaders are worse than draws under the first strategy.** An abort takes 2.3 s, so the third colluder in a row exceeds 5 s. In the third column an honest leader's term also failed in seeds 31, 45 and 48, which we did not trace.
The first schedule restarted its count of failures at each notarized block, and 7 of 16 seeds had up to 10.8 s.

Two searches of 960 and 1,440 strategies on seven validators, before shedding, found waits of 5.2 and 3.9 s. The first was 2.9 s after the change of the schedule. The search for benign faults, also before shedding, had no
gap over 5 s in 311 seeds of up to 16 validators. Three of them missed the latency limit, all on full links of 2 Mbit/s (K10).
