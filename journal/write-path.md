# Payloads written once or twice, and look-ups on the hot path

## Problem

With 31 validators at 40,000 tx/s, the ledger threads take 2.5 of 25.6 cores and the vote logs 0.4. Each payload
goes to the vote log and then to a segment, and each request is looked up in the request index before the vote.

## Writing once

In the alternative the vote log is never pruned, and a segment holds a 12-byte reference per entry. The prototype
is `write_path_benchmark` in commit 1e0cd3b. It drives the real vote log and file calls of one validator in real time:
100 blocks a second of 403 requests of 740 bytes, an fsync per block, and a segment sync per 64 MiB. It has no reads,
recovery or compaction, which favors the alternative. Three alternating runs of 250 blocks:

| | CPU per request, us | Disk bytes per request | Append and fsync before a vote, p50 in ms | p99 |
|---|---|---|---|---|
| Twice, tmpfs | 1.16, 1.13, 1.19 | | 0.17, 0.17, 0.20 | 0.28, 0.27, 0.30 |
| Once, tmpfs | 0.80, 0.84, 0.89 | | 0.27, 0.28, 0.29 | 0.45, 0.87, 0.63 |
| Twice, ext4 | 1.58, 1.58, 1.66 | 1,492 | 0.90, 0.89, 0.89 | 3.70, 1.28, 1.19 |
| Once, ext4 | 1.82, 1.85, 1.58 | 765 | 1.45, 1.44, 1.24 | 1.93, 2.14, 1.62 |

The wrong guess was that one write costs half of two. The expensive write is the one to new pages and blocks, and
both designs have one. The vote log overwrites a reused file, so its write allocates nothing and its fsync changes
no metadata. Writing once moves the allocation in front of the vote.

Payloads stay written twice. Writing once saves 0.3 us per request on tmpfs, which is 0.4 cores or 1.5% of 31
validators, and no CPU on a disk. It halves the disk's traffic, from 60 to 31 MB/s at peak. In return each vote waits
about 1.6 times as long, and the stored bytes depend on arrival order and include skipped requests. Catch-up and
repair rely on those bytes being the same on every validator.

## The request index on the hot path

`store_benchmark` builds each block twice with cold caches, once on an empty index. The difference bounds what
any design without the look-up could save. Microseconds per request, three runs:

| Request ids | Keys | With look-ups | Without |
|---|---|---|---|
| Increasing | 280,000 | 0.63, 0.55, 0.58 | 0.66, 0.55, 0.60 |
| Random | 700,000 | 1.00, 0.89 | 0.64, 0.55 |

The third run with random ids did not finish. For increasing ids the table of each client's highest id makes the
look-up free. Random ids cost 0.35 us, or 1.4% of a core per validator at peak, and more with the number of runs.
Deduplicating after the vote could not keep a duplicate out of a certified block, so the look-up stays.
`deduplication-index.md` compares the index structures.

## What remains

In a profile at peak, the kernel's page allocation and copy are about a third of the ledger thread, hashing a
sixth, and the two hash tables a quarter. The fixed cost per block was not changed.
