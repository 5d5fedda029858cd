# CPU cost of building, committing and checking blocks

## Problem

At 40,000 requests/s with 31 validators on 32 cores, the ledger thread cost 3.1 us per request.
In its profile, hash tables and the loops around them were about 45%, SHA-256 17%, and the kernel's
write path about 25%. The tables were slow because of cache misses that did not overlap: each
request took a lock, changed a reference count and touched four large tables before the next began.

## Method

`store_benchmark /dev/shm increasing 200`: 700 requests per block, 2,000 clients, 20 uncommitted
blocks, caches evicted before every build and commit. It reports the thread's user plus system
time, which leaves out request generation; `perf stat` would not. The machine was saturated, and
consecutive runs of one binary differed by 30%. So the table comes from running all versions at the
same time on one core, three times. Each row includes the rows above it. Units are us per request.

| Change | Build | Commit | Gain alone (median) | `check_ledger` |
|---|---|---|---|---|
| Before | 1.72, 1.91, 1.68 | 2.87, 2.19, 1.93 | | 1.34, 1.56, 1.58 |
| 1. Pending index, selection in steps | 1.28, 1.51, 1.32 | 2.89, 1.85, 1.68 | 0.61 | 1.32, 1.47, 1.57 |
| 2. Small slots in the memtable | 1.23, 1.44, 1.27 | 2.51, 1.63, 1.46 | 0.29 | 1.33, 1.53, 1.56 |
| 3. Four SHA-256 messages at a time | 1.00, 1.18, 1.07 | 2.55, 1.65, 1.46 | 0.20 | 1.05, 1.23, 1.31 |
| 4. Cache eviction by commit | 1.02, 1.18, 1.07 | 2.53, 1.61, 1.46 | 0 | 0.95, 1.06, 1.28 |
| 5. Client look-ups in batches | 0.93, 1.11, 0.98 | 2.54, 1.55, 1.37 | 0.13 | 0.97, 1.13, 1.21 |

That is 24 to 35% less in total. Alternating single runs of the first and last version gave 4.10 to
2.11, 3.93 to 2.41, 3.46 to 1.49, 3.26 to 1.81 and 2.90 to 2.06; with random request ids, 2.76 to
2.17, 3.57 to 2.29 and 3.50 to 2.55. The target of one half is not reliably met.

## Changes

1. The pending index stores 32 bits of a keyed hash and 32 bits of the position: 8 bytes in place of
   80. A hit is confirmed against the entry at that position in the chain being extended, so slots
   of other forks and discarded blocks are harmless and need no removal. Two generations are
   cleared whole. The committed index is locked once per chunk of requests.
2. The memtable uses the same table beside a sequential key array.
3. `Digest::hash_messages` pads four messages and alternates their compressions, which the
   processor overlaps. The tree is extended level by level to supply them. Scans hash payloads
   the same way.
4. A commit stays cached until `cache_bytes` follow it, and the last flushed memtable still serves
   subtree hashes. A commit of 84 MB no longer evicts itself. The cost is one more commit and one
   more memtable in memory. Certificates at random positions of a 100 MB ledger fell from 30 to
   15 us, because their proofs no longer read the disk.
5. `KeyTable::find_numbers` hashes, probes, loads and compares in separate loops.

The API's pending table also changed from SipHash to ahash. It was 1% of the thread in the profile;
the change was not measured.

## Not adopted

- Wrong guess: a loop of plain hash look-ups overlaps its own cache misses. It still cost about
  125 ns per client look-up, hence change 5.
- A read-ahead of 128 KiB in place of 1 MiB in scans: 0.95, 1.11, 1.16 us, within the noise.
- One dense client index for roles and highest ids. After change 5 little remains to gain, and
  imported blocks would need a second path. Not built.
- Per-client sorted lists in place of hash tables: ids out of order need a fallback table, and the
  lists' capacity needs its own bound. Not built.

## What remains

Writes were already vectored. The kernel's copy and page allocation are unchanged, here and in the
vote log.

`check_ledger` already re-reads only the segments that changed, which S1 requires. That includes
the whole open segment: 32 MB on average, beside 58 MB of new blocks per 2 s check at peak. By that
arithmetic, 16 MiB segments would save 27% of the reads, at four times the files to `stat` in every
check. The default is unchanged.

## Payloads of unequal length

Four messages at a time left three lanes idle behind a long payload, and each payload was copied for its padding. A scan also
read the partial block at the end of each batch twice. Lanes that refill, whole blocks hashed in place, and large blocks read
alone were measured together, with the payload sizes of `peak.toml` and both versions on one core. In us per request,
`check_ledger` went from 1.49, 1.48 and 1.61 to 1.31, 1.27 and 1.44, and building from 0.85, 0.87 and 0.81 to 0.81, 0.84 and 0.78.
With payloads of one size there was no gain.
