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
L3 and D4, which learn from peers' votes who holds a block and what a validator signed.

## Ed25519 against BLS12-381

`crates/types/examples/certificate_benchmark.rs` at commit a2c2945: the lowest of 200 timings on one
core, in microseconds.

| Signers | Ed25519: sign, verify as a batch | Bytes | BLS: sign, aggregate, verify | Bytes |
|---|---|---|---|---|
| 21 (a quorum of 31) | 20, 186 | 1,386 | 182, 370, 1,365 | 52 |
| 31 | 22, 242 | 2,046 | 185, 453, 1,130 | 52 |
| 67 (a quorum of 100) | 20, 491 | 4,422 | 178, 1,094, 1,366 | 61 |
| 100 | 20, 687 | 6,600 | 174, 1,414, 1,136 | 61 |

A validator signs twice and forms two certificates per block: 0.4 ms with Ed25519 and 3.8 ms with BLS at
31 validators, and 1.0 against 5.3 ms at 100. A client verifies one, and is also faster with Ed25519 at both
sizes. BLS wins only in bytes. It would shrink a reply from about 2.7 KB to 0.9 KB, which is 70 MB/s in the
whole cluster at peak, against 840 MB/s of lane data.

## All four combinations, at 31 and 100 validators

Commit `7f072e2` selects aggregation and BLS by environment variables. With BLS every vote is signed with the validator's
VRF key, and a certificate is a bitmap and one aggregate, which clients verify too. The prototype has no proofs of
possession. It also loses evidence (T2) and the detection of state loss (D4) from certificates, which need single signatures.

The processes ran that commit's `workloads/prototypes/votes_*.toml` on 32 hardware threads: the `world` geography at
500 tx/s, one run each, the last 4 s. Every request was certified, with no switch and no violation. The simulator
(`vote_benchmark`) has the same delays, no loss and unlimited processors, and its latency ends at the ingress validator's
commit. It counts the votes and certificates per block in the whole cluster. Latency is p50 / p99 in ms.

| Validators | Design | Processes | Validators, cores | Simulator | Messages | KB |
|---|---|---|---|---|---|---|
| 31 | **All-to-all, Ed25519** | 286 / 370 | 8.3 | 283 / 369 | 1,829 | 212 |
| 31 | All-to-all, BLS | 294 / 377 | 13.9 | 283 / 369 | 1,829 | 212 |
| 31 | Aggregated, Ed25519 | See above | | 340 / 480 | 120 | 113 |
| 31 | Aggregated, BLS | Not run | | 340 / 480 | 120 | 13 |
| 100 | **All-to-all, Ed25519** | 372 / 497 | 29.4 | 285 / 369 | 19,701 | 2,285 |
| 100 | All-to-all, BLS | 483 / 651 | 29.5 | 285 / 369 | 19,701 | 2,285 |
| 100 | Aggregated, Ed25519 | 390 / 566 | 29.4 | 342 / 480 | 396 | 1,125 |
| 100 | Aggregated, BLS | 462 / 630 | 26.4 | 342 / 480 | 396 | 46 |

100 validators saturate the machine, so processor cost shows there as latency. The 18 ms between the two Ed25519 rows is
within the noise of single runs, and in the first 2 s their order was reversed (538 against 407 ms).

- Aggregation costs 57 ms of p50 and 111 ms of p99 at either size, which no hardware removes.
- We expected it to win on one machine at 100 validators, with a fiftieth of the vote messages. But about 10,000
  messages with announcements per block remain, and they no longer share packets with votes.
- With Ed25519 it only halves the bytes, and the sequencer sends nearly all of them: about 440 Mbit/s at 100 validators
  and 50 blocks a second. All-to-all votes cost each validator 9 Mbit/s before headers and parity.
- So aggregation needs BLS, which costs each of 31 validators 0.18 cores more.

All-to-all votes with Ed25519 stay.
