# Figures of earlier releases

These figures are of code that has since been replaced: the transport, the vote log, catch-up, key rotation and the clients. [performance.md](../docs/performance.md) has the current ones.

The main job, overload, fault workloads and storage are of 0.2.0 (`bf8be8d`), unless a heading or figure says otherwise.
**The other sections are of 0.1.0** (`9913da4`), which has neither flow control nor relays. Release 0.3.0 was [compared with 0.2.0](cost-of-the-fixes.md) on one machine.

Unless a section says otherwise, all validators and the load generator share one virtual machine with
32 hardware threads (AMD EPYC, Zen 5) and 125 GB, data is on tmpfs, and links are emulated. Every
signature is verified, fsync and TLS are on, and the history checker passed. Latency is p50 / p99 in
ms, from the scheduled submission to the verified certificate.

## Release 0.4.0 on one machine

Three runs of each version in turn, on an otherwise idle machine. The figures of 0.4.0 are of commit `41cc5499`. The machine is saturated at 26 cores
in `peak.toml`, so those runs show no gain.

| Workload | 0.3.0 | Cores | 0.4.0 | Cores |
|---|---|---|---|---|
| `peak.toml`, 10 tx/s | 256 / 354, 256 / 355, 255 / 351 | 3.6 to 4.1 | 284 / 353, 283 / 352, 283 / 351 | 1.8 |
| 40,000 tx/s | 3,252 / 29,868, 555 / 723, 523 / 686 | 26.4 to 26.9 | 552 / 1,801, 561 / 773, 544 / 729 | 26.4 |
| `hundred_calm.toml`, idle | | 12.0 to 12.8 | | 4.6 to 5.5 |
| 10 tx/s | 330 / 455, 328 / 460, 326 / 477 | 24.7 to 24.9 | 399 / 603, 377 / 581, 378 / 648 | 12.0 to 12.9 |
| 2,000 tx/s | 616 / 798, 601 / 786, 620 / 828 | 30.6 to 31.0 | 548 / 775, 537 / 773, 594 / 895 | 24.6 to 26.2 |

Since that commit, single runs at 10 tx/s on a shared machine had 260 / 351 with 31 validators, and 321 / 443 with 100.

`soak_seven.toml` ran once at `fcb6b2b7`. In two hours it certified all 2,469,637 requests through 96 switches, with a longest commit gap of 1.25 s.

## The main job

The machines are those [described below](#on-31-machines), with MTU 1500, 0.1% loss and `uplink_mbit_s = 600`.
`machines_peak.toml` offers 40,000 tx/s, a quarter of it from one member. Commit `bd058a4` and version 0.1.0 ran in turn on the same
machines, three times each, with no switch. The first figure of `bd058a4` is also the machines' first run.

| `machines_peak.toml` | 0.2.0 | 0.1.0 | Target |
|---|---|---|---|
| Sustained | 366 / 490, 330 / 430, 336 / 454 | 358 / 657, 344 / 648, 348 / 674 | 290 / 400 |
| First 5 s of the burst, p99 | 646, 432, 449 | 1,116, 1,087, 1,035 | 500 |
| 10 tx/s | 280 / 368, 275 / 351, 267 / 352 | 278 / 367, 275 / 363, 274 / 366 | 260 / 350 |
| Cores of all validators, sustained | 39 to 41 | 31 | |

The targets are 20% above the network's floor, and are **missed**. [journal/slack.md](slack.md) accounts for the distance.

These variants ran once for 22 s. Those with loss had no history checker, and their added loss is emulated.

| Variant | Sustained | Compare with |
|---|---|---|
| The six busiest members in South Asia, and payloads of 120 B to 100 KB | 344 / 441 | 380 / 751 in 0.1.0 |
| 1% loss | 343 / 487 | A target p99 of 480 |
| 1% loss in bursts of three packets, at an earlier commit | 388 / 607 | The same |
| UDP blocked | **693 / 3,325, and a switch** | A target p99 of 900 |

In `machines_failure.toml` the sequencer is paused at 25 s and restarted at 60 s. In one run, the longest commit gap was 0.88 s.

| `machines_failure.toml` | Result | Target |
|---|---|---|
| The 10 s after the pause | 399 / 1,193, and a p99.9 of 1,386 | A p99.9 of 1,500 |
| BFT mode, until the restart | 344 / **598** | 340 / 520 |
| After the restart | 410 / 709 | |
| Back in optimistic mode | At 112 s, **2 s after the load** | Under load |

## Overload

One run each. Every request was certified, with no violation. Overload should cause no switch.

| Workload | Goodput, tx/s | Switches | Other figures |
|---|---|---|---|
| `link_overload.toml` | 9,778 | 0 | Longest commit gap 0.12 s; 266 MB resident |
| `document_overload.toml` | 267 | 0 | Longest commit gap 0.17 s; 579 MB resident |
| `one_core_overload.toml --load-scale 2.4`, three times the capacity | 11,657, then 11,488 | 0 | The backlog drained in 184 s, where that rate implies 186 s |
| `machines_overload.toml`, 100,000 tx/s on the machines above | 55,954; 0.1.0 had 59,348 on other machines | 0 | The 15 least active members had a p99 of at most 772 ms; the target is 1 s |
| `saturation.toml`, twice on the slower machine below | 43,759 to 55,703; 55,551 to 63,563 | 0 | The worst phase has **79 and 87%** of the best; the target is 95% |

### A slower machine

On 32 hardware threads without AVX-512 IFMA (AMD family 25), signatures alone take 10 cores. These are alternated runs of
`peak.toml`, the sustained phase, against [the baseline](baseline.md). **A machine's first run switches,** and
carries only 34,248 tx/s. [journal/send-windows.md](send-windows.md) has the other runs.

| Pair | Baseline, `925bb33` | Switches | Commit `e4c5172` | Switches |
|---|---|---|---|---|
| The machine's first run | | | 2,744 / 32,666 | 1 |
| 1 | 596 / 932 | 0 | 524 / 677 | 0 |
| 2 | 668 / 1,085 | 0 | 574 / 796 | 0 |
| 3 | 682 / 1,246 | 0 | 548 / 936 | 0 |

## On one machine

31 validators, one run each at commit `e45f107`, with no mode switch. At 40,000 tx/s the validators and
the generator (4.5 cores) saturate the machine, so these latencies include waiting for a processor. The validators run
at a lower priority than the generator, whose p99 schedule lag was 6 ms. The host's speed varies: 6 s runs of the peak
load gave between 295 / 393 and 366 / 467 within half an hour. [A slower machine](#a-slower-machine) does much worse.

| Workload | Latency | Target | Floor | Validators, cores |
|---|---|---|---|---|
| `peak.toml`, sustained 40,000 tx/s | **365 / 463** | 280 / 450 | 241 / 332 | 24.5 |
| The same for 8 s, with `--random-request-ids` | 331 / 435 | | | 24.2 |
| The same for 8 s, with `member_order = "seeded"` | 353 / 445 | | | 24.5 |
| The same for 8 s, with all 31 on one ext4 disk | 716 / 2,066 | | | 21.4 |
| `peak.toml`, first 5 s of the burst | 384 / 493 | p99 700 | | 24.4 |
| The same after ten idle minutes (`burst_after_idle.toml`, at `bcdbf61`) | 408 / 546 | p99 700 | | 22.8 |
| `peak.toml`, 10 tx/s | 268 / 362 | 260 / 450 | 241 / 332 | 4.4 |
| `peak.toml --mode bft`, sustained | 358 / 539 | 560 / 900 | 320 / 452 over all leaders | 24.3 |
| `peak.toml --mode bft`, 10 tx/s | 266 / 421 | | | 4.8 |

The largest validator has 344 MB resident at peak. An idle one uses 4% of a core, with link emulation and ten auditors;
the target is 2%. [journal/latency-breakdown.md](latency-breakdown.md) accounts for the distance to the floor.

| Sustained, by the client's site | Latency | | Latency |
|---|---|---|---|
| London | 364 / 444 | Singapore | 438 / 487 |
| Frankfurt | 359 / 411 | Tokyo | 374 / 425 |
| New York | 325 / 377 | Sao Paulo | 436 / 486 |
| Dubai | 403 / 454 | Sydney | 422 / 476 |

The two plots are from commit `b5ad420`. `latency_curve.toml` raises the load every 6 s:

![Latency against load](plots/latency-against-load.png)

In `ten_crashes.toml` the sequencer and nine others lose power at 10 s. They return at 35 s, when the load
drops to 2,000 tx/s. The third phase had 585 / 1,349; the target is a p99 of 1,500.

![Goodput and latency through two mode switches](plots/mode-switch.png)

```sh
pip install -r tools/requirements.txt
python tools/plot_reports.py load report.json --output plot.png     # or: timeline
```

**Overload.** `saturation.toml` offers 80,000, 120,000 and 240,000 tx/s over loopback. Goodput was 74,000, 78,000 and
83,000 tx/s, and 86,000 while the backlog drained; the target is 120,000. Every request was certified, with no switch.

### Against Autobahn

`uniform.toml`'s load (40,000 tx/s of 512 B, 50 ms one way) ran alternately on this system at commit `37ae643` and on
[Autobahn](https://github.com/neilgiri/autobahn-artifact) at `6d77e03`. The target is 164 / 216 at 14 cores.

| Pair | Kiravale | Cores | Autobahn | Cores | Autobahn's setting |
|---|---|---|---|---|---|
| 1 | 247 / 303 | 24.0 | 398 / 960 | 26.4 | Its authors' parameters, with 20 ms batches |
| 2 | 240 / 292 | 24.0 | 399 / 1,273 | 23.5 | Clients send in bursts of 50 ms |
| 3 | 250 / 310 | 23.5 | 392 / 632 | 24.0 | Batches of 50 ms |

Against Autobahn's best run the ratio is **0.64 at p50 and 0.49 at p99**. Its latency ends when the client's node logs
the commit. By its authors' metric, the earliest commit at any node, that run had 337 / 578, and the ratios are 0.74
and 0.54. Autobahn verifies no client signature, calls no fsync, encrypts no link, deduplicates nothing and returns no
certificate, and it had 31 client connections against 2,000. It was patched to delay messages, to log each batch and to
take Poisson arrivals.

## Fault workloads

Every run certified every request with no violation. [testing.md](../docs/testing.md#campaign-results) has the simulator's
recovery times. These are single runs at commit `bd058a4`, unless a row says otherwise.

| Workload | Result |
|---|---|
| `ten_byzantine.toml` | 39,142 tx/s and 734 / 4,713 with the ten faulty. The longest commit gap was 0.74 s |
| `ten_crashes.toml` | 23,495 requests in flight at the handover, a gap of 0.68 s, then 40,021 tx/s and 584 / 1,246. It returned to optimistic mode |
| `sequencer_failure.toml` | 450 / **1,681** and a p99.9 of **1,965** in the phase of the pause; the targets are 1,200 and 1,500 |
| `flapping.toml`, version 0.1.0 | 7 switches in ten minutes |
| `soak.toml`, at `f616e94` (0.3.0) on eight processors | 124 switches, and a longest gap of 2.8 s. After 30 minutes, the ten-minute medians of the largest RSS stayed between 364 and 438 MB, of file descriptors between 309 and 339, and of the p50 between 259 and 272 ms. **Invalid:** the bursts overloaded the generator ([details](bugs/bug-k11-growth-in-the-soak.md)) |

| Workload, one run per mode | Switches | Goodput, tx/s | p99, ms | With `--mode bft` |
|---|---|---|---|---|
| `slow_validator.toml` | 1 | 39,901 | 1,619 | 39,951 tx/s and 1,494 ms |
| `flapping_peak.toml` | 2 | 39,959 | 1,012 | 39,723 tx/s and 1,032 ms |

In `flapping_peak.toml` optimistic mode returned only after the load ended. In 0.1.0, a slow disk on the sequencer itself gave
latencies of about 3 s, and could cause a switch.

## Validator key rotation

`kiravale bench workloads/key_rotation_small.toml` rotates the busiest member's key, with seven validators in six emulated sites at
3,000 tx/s. These are three runs of a dev build, on 32 cores that were shared with other work.

| In the 8 s after the proposal | Result |
|---|---|
| p99 latency | 592 to 595 ms |
| Longest commit gap | 0.31 to 0.33 s |
| Return to optimistic mode | After 6.4 to 6.5 s |

## On 31 machines

Each validator has a 4-core virtual machine (Zen 5) and its disk, and the clients run on other machines at their
sites, as in [remote-benchmarks.md](../docs/remote-benchmarks.md). The network has the round trips of `world.toml`, and real
loss of 0.1% between sites. The load is that of `peak.toml` with `member_skew = 0` and 50 auditors limited to
10 Mbit/s each, on an empty ledger. Traffic passes through a tunnel on the same cores, which carries about 44,000
packets/s. The machines' speeds vary, and some lose up to a third of their time to the host. CPU is that of the median
validator machine, tunnel included. Each figure comes from one run.

At commit `bcdbf61`, with MTU 1500 and `uplink_mbit_s = 600`, there was no switch:

| Load, tx/s | Loss | Latency | Target | First 5 s, p99 | CPU | Validators, cores |
|---|---|---|---|---|---|---|
| 10 | 0.1% | 294 / 373 | | | 12% | 4.7 |
| 40,000 | 0.1% | 354 / 449 | 300 / 500; **the p50 is missed** | 448 | 64% | 33.8 |
| 40,000 | 1% | 367 / 462 | p99 1,000 | 478 | 61% | 33.8 |

### Throughput limit

The aim of 200,000 tx/s is **missed**. These runs have MTU 60,000 and raise the load every 5 to 12 s. Datagrams have
1,335 bytes at any MTU, so the tunnel limits them. The other rows block UDP, which leaves TCP with large packets.

Commit `5597fa6`, which led to 0.2.0, carries 165,000 tx/s at 419 / 553 as datagrams on 8 cores, and switches at 198,000
([one run](slack.md#the-throughput-limit), with no history checker).

| Transport, cores, commit | Highest load carried | Latency | CPU | Goodput beyond it | Bottleneck |
|---|---|---|---|---|---|
| Datagrams, 4, `6571989` | 60,000 | 401 / 521 | 67% | 67,000 to 90,000 | The tunnel drops packets |
| TCP, 4, `6571989` | 110,000 | 462 / 616 | 69% | 98,000 to 112,000, and a switch | Not isolated; no thread was saturated |
| TCP, 8, `14bdd14` | 160,000 | 450 / 770 | 52% | 159,000, and a switch | Probably the `ledger` and `transport` threads, at up to 0.8 core each |
| The same with no delay or loss | 150,000 | 138 / 329 | 52% | 166,000 to 182,000, and a switch | The same, at up to 0.87 core |

Overload should cause no switch. Plain TCP between all 31 of the 4-core machines delivers 2.0 to 4.2 Gbit/s to each, but
only 6 to 48 Mbit/s on its slowest link. 200,000 tx/s needs 38 Mbit/s on every link.

### Faults at 40,000 tx/s

At commit `6571989`, with MTU 60,000 and processors 58 to 61% busy. Every run was valid and certified every request.

| Run | Fault | Worst p99 of a second | Optimistic mode |
|---|---|---|---|
| 1 | Power loss on the sequencer and nine others for 16 s | 4.0 s | 20 s after the restart |
| | Power loss on all 31 for 6 s | 15.1 s | Kept |
| 2 | A partition of ten, with their clients, for 10 s | 15.8 s | 18 s after its end |
| | A partition with no quorum for 6 s | 13.8 s | Left at its end, for 11 s |
| | A one-way partition of ten for 10 s | 5.6 s | 18 s after its end, when the load had ended |
| 3 | A rolling restart, one validator every 2 s | 1.2 s | Kept for ten restarts; back 12 s after the last |
| 4 | A clock 120 s ahead for 10 s | 0.5 s | Kept |
| | 200 records swapped in a running validator, hashes recomputed | 0.9 s | 27 s after the edit. It reported itself within 1.5 s and repaired |
| | A disk capped at 10 MiB/s for 10 s | 2.7 s | 12 s after its end |
| 5 | A machine destroyed and replaced, on a ledger of 8.6 GB | 3.4 s | 16 s after its catch-up, when the load had ended |

The history of run 4, with 3.0 million entries, also passed the [promise check](../docs/guarantees.md#promise-check).

**Catch-up.** In run 5 every validator's link was limited to 1 Gbit/s. The new validator, in Sydney, fetched 13.1 GB in
168 s, with up to 1.83 GB resident. While the load lasted it fetched 602 Mbit/s, which is 85% of what the live traffic of
295 Mbit/s leaves; the target is 80%. At that rate 50 GB takes 11 minutes, and 18 if peak load adds to it throughout.

**Auditors.** On the same links, with a ledger of 4 to 7 GB, fifty auditors that scanned at 47 Mbit/s each were started
and stopped three times in one run, with no switch. Over 18 s each, the p99 without and with them was 498 and 526,
466 and 472, and 467 and 471. That is at most 5.8% more; the target is 10%.

## On 100 to 1,000 machines

The 31 validators above, at commit `bcdbf61` with MTU 1500, serve 10,000 member systems and 50 auditors on one-core
machines, and four read replicas. The load is 40,000 tx/s from 10 to 140 s. The sequencer is killed at 60 s and
restarted at 70 s.

| Machines | Latency before the crash; in BFT mode | CPU | Optimistic mode | Checker |
|---|---|---|---|---|
| 100 | 389 / 545; 467 / 1,511 | 65% | Back at 114 s | Passed |
| 256, at `e45f107` | 490 / 884; 489 / 803 | 64% | **Left at 20 s, and not back** | Passed |
| 1,000 | Unknown | 68% | **Back at 164 s, after the load** | **Not run** |

On 256 machines, one validator's machine dropped packets, which caused a switch before the planned crash, so that was
not injected. That validator **caught up only after the load**, 3.4 GB in 188 s, with up to 1.98 GB resident.

The clients' histories of the run on 1,000 machines were lost, so **it proves no promise**. Its validators committed 40,044 tx/s,
and at least 12,000 in every second. The 30 ledgers that were scanned are equal, with as many entries as in the first
run, and the replicas hold prefixes of them. One validator, whose machine dropped packets, fell behind and delayed the return.

## By validator count

At 40,000 tx/s, commit `6571989` and MTU 60,000, with one 4-core machine per validator. The four are in London, New York,
Singapore and Sao Paulo. Figures other than latency are those of the median validator, with its clients and auditors.

| Validators | Member systems | Latency | Packets sent per second | Mbit/s sent | Cores | CPU |
|---|---|---|---|---|---|---|
| 4 | 2,000 | 369 / 518 | 32,200 | 398 | 1.55 | 72% |
| 31 | 2,000 | 368 / 492 | 32,100 | 329 | 1.12 | 60% |
| 100 | 10,000 | 554 / 794 | 44,600, the tunnel's limit | 434 | 1.21 | 68% |

With 100 validators, 2,000 tx/s had 376 / 494 at 0.81 core. At 40,000 tx/s, 33 of them with the sequencer lost power for
20 s, and later misbehaved for 20 s (`split_vote`, `stall_when_leader`, `falsify_handover`). Every request was
certified. During the outage **goodput was 29,000 tx/s and latency 5,209 / 22,955**, while the tunnels
dropped packets. Optimistic mode returned 43 s after the restart, with an honest sequencer.

The simulator has unlimited processors and bandwidth. With 50 requests per second in every lane, at commit `14bdd14`:

| Validators | Submission to commit at the same validator | Batches sent per second by each | Control messages | Their Mbit/s |
|---|---|---|---|---|
| 4 | 332 / 351 | 150 | 540 | 0.6 |
| 31 | 286 / 371 | 1,500 | 5,292 | 12 |
| 100 | 285 / 371 | 4,950 | 17,352 | 87 |
| 160 | 286 / 370 | 7,950 | 27,840 | 207 |
| 256 | 286 / 371 | 12,750 | 44,380 | 504 |

A validator's messages grow with n, and their bytes nearly with n².

```sh
cargo run --release -p kiravale-simulator --example scaling -- workloads/topologies/world.toml 100
```

## Skew and 100 validators

One run each on one machine, while other work competed for its processors.

| Workload | Latency | Validators, cores | Result |
|---|---|---|---|
| `skew.toml`: one member sends half of 40,000 tx/s, and links have 1 Gbit/s | 480 / 777 | 22.1 | No switch |
| `hundred_validators.toml`: 2,000 tx/s, and 33 crash for 20 s | 736 / 5,858; about 600 / 790 in optimistic mode | 27.4 | All certified, no violation. Invalid run: the p99 schedule lag was 373 ms |

## Storage

One run each unless a cell lists more. [storage.md](../docs/storage.md) describes the mechanisms. The figures of 0.2.0 are from commits `550a634` to
`383cc58`, with all ledgers on one virtual ext4 disk, while other work kept the load average at 40 to 110.

**A vote at peak load.** Four validators on loopback at 40,000 tx/s, in 0.2.0, as the range of three runs, in ms:

| Stage | p50 | p99 | p99.9 |
|---|---|---|---|
| `voter_build` | 0.8 to 1.2 | 3.5 to 11 | 5.3 to 14 |
| `voter_sync` | 1.9 to 3.1 | 10 to 19 | 16 to 27 |
| `ingress_append` | 1.4 to 2.4 | 6.9 to 18 | 12 to 29 |

The threads `ledger` and `ledger-append` each use 4 to 8% of a core.

**Catch-up under load.** The target is a p99 of at most 1.25 times that of a run in which the validator stays down, or 20 ms more.
**No run has met it.** Both columns are `catch_up_50gb.toml` and `catch_up_50gb_baseline.toml` with smaller sizes.

| | 0.2.0 | 0.1.0 |
|---|---|---|
| Setting | 10,000 tx/s from 500 clients, `preload_bytes = 2.5e9`, vote logs on tmpfs | 40,000 tx/s, `preload_bytes = 42e9` (baseline: `4e9`), sources on tmpfs |
| Catch-up | 3.7 GB of blocks in 18 s | 63.1 GB in 131 s, then a whole re-read in 31 s. The limit for the full size is 240 s |
| Median p99 of one second | 76 ms against 61 ms | 189 ms against 98 ms |
| p99 of the whole catch-up | **162 ms against 69 ms** | |
| Resident, largest validator | 461 MB; up to 744 MB at 40,000 tx/s | 994 MB |

The full workload has 50 GB of payload, which is 71 GB of blocks. With `preload_bytes = 35.1e9` the validator is 50 GB of blocks behind.
By calculation they need, in GB and without about 1 GB of temporary files per validator:

| `preload_bytes` | Blocks | Indexes of one validator | Its growth in 255 s | Three sources, which share the blocks | Validator 3 |
|---|---|---|---|---|---|
| `50e9` | 71.2 | 10.3 | 8.6 | 128 | 90 |
| `35.1e9` | 50.0 | 7.2 | 8.6 | 97 | 66 |

```sh
target/release/kiravale bench workloads/catch_up_50gb.toml --data-directory /dev/shm/data --data-directory 3=data
```

**Catch-up over 1 Gbit/s,** in 0.1.0. In `catch_up_world.toml` with `preload_bytes = 1.5e9` and 8 s at 1,000 tx/s, the farthest of 31
validators fetched 2.1 GB at 840 Mbit/s. That is 8 minutes for 50 GB on an otherwise idle link.

## Files and the Python SDK

One run on a devnet of 31 validators, over loopback without link emulation or a history checker. Payload sizes are
log-normal, and half of the records belong to 20 trades. The times include the start of the command and every
verification. Each export holds twice the records of its column. A devnet does not pace its lanes; the *paced* column has
the default of a real validator, `uplink_mbit_s = 1000`, which in 0.1.0 gives each lane 2.5 MB/s.

```sh
cargo build --release -p kiravale && pip install ./clients/python
export TMPDIR=/dev/shm KIRAVALE_EXECUTABLE=target/release/kiravale
python clients/python/tests/benchmark.py
python clients/python/tests/benchmark.py --inputs large --uplink-mbit-s 1000
python clients/python/tests/benchmark_calls.py
```

| Interface | 1 record | 1,000 of 690 B | 400,000 of 550 B | The same, paced | 10,000 of 22 KB | Target |
|---|---|---|---|---|---|---|
| `submit --file`, JSON Lines | 24 ms | 66 ms | 66,100 records/s | 55,300 | 90 MB/s | 40,000 records/s |
| `submit --file`, CSV | 24 ms | 68 ms | 68,100 records/s | 45,500 | 61 MB/s | 40,000 records/s |
| The same file again | 14 ms | 41 ms | 105,000 records/s | 91,500 | 130 MB/s | |
| `export`, JSON Lines | 31 ms | 43 ms | 1,417 MB/s | 1,106 | 236 MB/s | 200 MB/s |
| `export`, CSV | 31 ms | 43 ms | 993 MB/s | 930 | 525 MB/s | 200 MB/s |
| `export`, archive | 33 ms | 43 ms | 1,136 MB/s | 1,105 | 766 MB/s | 200 MB/s |
| `audit verify` of the archive | 11 ms | 14 ms | 748 MB/s | 724 | 1,137 MB/s | |

`submit --file` saturates the machine, which stores every byte 31 times, and the command takes 3 of its cores. Shorter runs
of 200,000 records on a slower host gave 48,000 to 61,000 records/s. One lane limits whatever must stay in one order: the rows
of one trade, and a client with `is_ordered`. When paced, that is at most 3,300 records of 550 B per second.

The last command times one Python process with 50,000 records of 550 B, on four validators and 32 cores of an AMD EPYC.
[The journal](python-on-the-rust-client.md) names the measured commits.

| Call | Records/s |
|---|---|
| `submit_many` | 24,900 to 35,500, with a median of 32,200 in six runs |
| The same, and then reading every `entry.request` | 17,600 to 24,000 |
| `submit_many` in ordered mode | 26,100 to 32,600 |
| `start_submission` in a loop | 20,500 to 26,600 |
| `submit` in 2,000 tasks | 18,500 to 21,500 |
| `submit_many` with a signing callback | 14,900 to 15,700 |
| `follow` | 62,000 to 78,700 |
