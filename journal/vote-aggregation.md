# Votes: all-to-all or aggregated, Ed25519 or BLS

## Problem

Each block costs 2n(n - 1) vote messages, and every validator verifies two certificates. That is 1,860
messages at 31 validators and 19,800 at 100. The transport threads are the largest consumer of CPU at peak.

## All-to-all against aggregation

Commit 315af13 sends accept and commit votes to the sequencer alone, which broadcasts the certificates.
One run each of a shortened `peak.toml`, 20 minutes apart on a saturated, noisy machine. The API threads
took 4.0 and 3.8 cores, so the host was about equally slow. Latency is p50 / p99 in ms.

| | Vote messages per block | Floor, `world` | Floor, uniform | 10 tx/s | 40,000 tx/s | Transport, cores |
|---|---|---|---|---|---|---|
| **All-to-all** | 1,860 | 241 / 332 | 150 | 259 / 361 | 376 / 480 | 7.7 |
| Through the sequencer | 150 | 311 / 450 | 200 | 323 / 476 | 449 / 626 | 7.9 |

We expected aggregation to save two cores, and it saved none that we could measure: lane data and
verification statements keep every link and thread just as busy. It costs a message delay. It also weakens
L3 and D4, which learn from peers' votes who holds a block and what a validator signed. It was not run
at 100 validators, where votes are ten times as many and the answer on one machine may differ.

## Ed25519 against BLS12-381

`crates/types/examples/certificate_benchmark.rs` at commit a2c2945: the lowest of 200 timings on one
core, in microseconds. BLS was timed as a primitive and not wired into consensus.

| Signers | Ed25519: sign, verify as a batch | Bytes | BLS: sign, aggregate, verify | Bytes |
|---|---|---|---|---|
| 21 (a quorum of 31) | 20, 186 | 1,386 | 182, 370, 1,365 | 52 |
| 31 | 22, 242 | 2,046 | 185, 453, 1,130 | 52 |
| 67 (a quorum of 100) | 20, 491 | 4,422 | 178, 1,094, 1,366 | 61 |
| 100 | 20, 687 | 6,600 | 174, 1,414, 1,136 | 61 |

A validator signs twice and forms two certificates per block: 0.4 ms with Ed25519 and 3.8 ms with BLS at
31 validators, and 1.0 against 5.3 ms at 100. A client verifies one, and is also faster with Ed25519 at both
sizes. BLS wins only in bytes. It would shrink a reply from about 2.7 KB to 0.9 KB, which is 70 MB/s in the
whole cluster at peak, against 840 MB/s of lane data. Ed25519 stays.
