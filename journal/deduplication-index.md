# The deduplication index

## Problem

R2 needs an exact map from (client, request id) to position that never expires: 3 billion keys, with
start-up time and memory that do not grow. Every validator updates it for every request, and 31 validators
share 32 cores at 40,000 tx/s, so the budget is about 1.5 us per request, background work included.

## Options

CPU time per request, for blocks of 400 requests from 2,000 clients, on tmpfs. Increasing ids are only
inserted; random ids are looked up first. The machine (32 cores, AMD EPYC) had a load average above 120
from other work, so caches were contended and the ranges are wide. Only the large ratios mean anything.

| Option | Keys | Increasing ids | Random ids |
|---|---|---|---|
| fjall 3.1, defaults, one batch per block, journal not synced (2 runs) | 4 million | 4.7, 5.1 us | 20.4, 23.5 us |
| redb 5, defaults, one transaction per block, durable every 225th (2 runs) | 4 million | 15.0, 15.4 us | 18.9, 19.8 us |
| Own runs, index share of a `perf` profile (3 runs) | 1.6 million | 1.0, 1.2, 1.5 us | 1.3, 1.8, 1.9 us |
| Own runs, the whole store: Merkle tree, segment write, all indexes (1 run) | 4 million | 2.4 us | 3.6 us |

The index share includes the builder's map of uncommitted keys, the memtables and all background threads.
The libraries' figures include none of the builder's work, and neither library was tuned.

The comparison program is `journal/index-comparison` in commit 938bc6e. The own figures come from
`cargo run --release -p kiravale-ledger --example store_benchmark -- /dev/shm random 10000`.

One mutable hash table on disk was rejected without building it: each insert dirties a random page, which
at 3 billion keys is 160 MB/s of random writes per validator at peak, and a torn page needs its own log.

## Choice

Own immutable runs. The problem is much smaller than a general store's: fixed-size records, no updates, no
deletes, no range scans, and no log, because the segments are the log.

- A table of each client's highest id answers "absent" for increasing ids with one hash look-up. It also
  numbers the clients, which shortens a record from 56 to 28 bytes.
- Keys since the last checkpoint are in a hash map. A checkpoint writes them as one run, and several runs of a
  size tier merge on their own thread, so a merge of a billion keys does not hold up the small ones.
- A run is sorted by a secretly keyed SipHash. The page and the Bloom filter block of a key follow from its
  hash, so a run needs no index in memory, and a client cannot aim at one bucket.
- Records hold the full key, so a match is exact. Every page and filter block has a checksum, so damage is
  an error and never "absent".
- Filters of runs up to 16 million keys stay in memory, about 128 MiB at most. Larger ones cost one 64-byte
  read per look-up.

A key takes 34 bytes on disk, 100 GB at 3 billion keys.

## What is not known

- Increasing ids meet the budget. Random ids exceeded it in two of three runs on the loaded machine.
- Nothing above 4 million keys was measured. At 3 billion, a random id reads about six on-disk filter
  blocks, which is fast only while the 6 GB of filters are in the page cache. Look-ups are serial; probing a
  block's keys together is the next step if that matters.

## Merges at peak load

In a profile of 31 validators at 40,000 tx/s, merges took 11% of the machine in bursts, because all validators
merge at the same ledger position, and p99 went from 650 to 2,000 ms. The fan-in is now 8, so a key is rewritten
5 times on the way to 3 billion, not 7 or 8. A merge runs at 60,000 keys/s unless its tier has 14 runs.

Storing the hash in the record was rejected on paper: 8 more bytes of fresh tmpfs pages cost as much as
computing it. A lower thread priority was too, because a merge takes the lock that checkpoints need. The gain of
these changes was not measured apart from others made at the same time.
