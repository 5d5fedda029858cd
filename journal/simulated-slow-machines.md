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
