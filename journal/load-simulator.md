# A simulator with finite resources

## Problem

The simulator had unlimited processors and links, so 100,000 seeds had never seen overload. Real runs collapsed on a full link, on a
burst of documents, on one core, and on processors without IFMA. Each took minutes on a whole machine, and no two were alike.

## Options

| Option | Cost of a simulated second, 31 validators at 40,000 tx/s | Verdict |
|---|---|---|
| Add queues to the existing cluster | Estimated: 3.7 s for 31 builders, and 820 MB of real vote logs, before any invariant | Too slow to design against |
| Scale the load down, and the costs up | Not built | Limits in bytes and counts would no longer be the real ones |
| **A second driver: real cores, one shared builder, charged costs** | 3 s | Chosen |

The profile of the result is flat: the event heap takes a tenth, and the cores' maps and the allocator most of the rest. A request is
only an index until it enters a lane, because `document_overload.toml` queues 7 GB at its clients.

One structure, processor sharing, models a machine's cores and each direction of a link. The downlink matters most: 500 uploading
clients get 500 shares of it, and a peer's lane gets one. That reproduced the collapse under documents in the first run, with no tuning.

## Calibration

The costs come from the profile by thread in [peak-load.md](peak-load.md) and [latency-breakdown.md](latency-breakdown.md). After
the first run we changed one, the wake-up of a thread, from 14 to 40 us.

| Cores at peak, one machine | Transport | Verification | API | Core | Ledger | Vote log | Generator |
|---|---|---|---|---|---|---|---|
| Measured | 7.8 | 5.6 | 3.3 | 3.2 | 2.5 | 1.0 | 3.2 |
| Simulated | 8.8 | 5.1 | 3.7 | 2.8 | 2.6 | 0.7 | 3.1 |

Commit `bb0390c` runs the released policy and the released SDK's rules, with a stand-in for the released admission. One run each:

| Workload | Measured | Simulated at `bb0390c` |
|---|---|---|
| `link_overload` | 2,300 tx/s, 3 switches, gaps of 9 s | 5,200 and then 2,000 to 2,700 tx/s, 1 switch, gaps of 5.4 s |
| `document_overload` | 1,523 of 26,927 certified, a gap of 110 s | 1,636, a gap of 122 s |
| `peak`, one machine with IFMA | 387 / 491 ms | 300 / 400 |
| The same without IFMA | p99 of 9 to 31 s | 3,924 / 28,625 ms at 32,400 tx/s |
| `machines_peak` | 378 / 707 ms, 34 cores | 331 / 583, 24 cores |
| `machines_overload` | 59,000 tx/s, p99 of 38 s, 1 switch | 59,900 tx/s, 38 s, **no switch** |
| Four validators on one core | The drain takes 6 times as long as it should | 1.15 times at 15,000 tx/s, with 17 uploads per certificate |

- **The collapse on one core reproduces only weakly.** Clients do abandon streams, but a closed stream costs the model nothing. An
  earlier stand-in for the SDK, whose abandoned uploads were still read, fell to 6 tx/s. The truth is in between.
- The model is optimistic by 45 to 120 ms on a busy machine, and uses half the measured cores at 10 tx/s. It has no run queue, no
  cache effects, no limit on packets and no TCP loss recovery.
- **A bug of the model:** a thread that took its next job at once still paid a wake-up. The busiest API thread then saturated, and gave a false p99 of 1.3 s.

## With credit and grants

At `6888209`, with no switch in any run:

| Workload | Goodput in the overload, tx/s | Longest gap | Last phase, p50 |
|---|---|---|---|
| `link_overload` | 9,871 | 0.11 s | 171 ms |
| `document_overload`, first 33 s | 267, and 264 in the drain | 0.12 s | |
| `one_core_overload` | 4,858, and 4,859 in the drain | 0.05 s | |

The first version of credit fell from 6,000 to 950 tx/s on one core: pings waited behind uploads, clients left, and each new stream
uploaded its initial credit again. `tests/load/overload.rs` runs short versions of all three.
