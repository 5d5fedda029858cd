# Timelines, filtered subscriptions and times

## Timelines

100,000 records took 6.1 s. A page holds 128, because its receipt must fit into evidence. Each page waited for the previous one, and each record had its own reads and a whole Merkle path.

| Option | Assessment |
|---|---|
| One multiproof for thousands of records | A new receipt and evidence format, in three verifiers |
| Several signed pages in one response | An API change, and still two round trips per response |
| **Concurrent pages over ranges of positions** | Chosen. No format changes. The last page's density sizes the next ranges, at a fifth more pages |
| **Build and verify each path only below its common ancestor with the last** | Chosen. It costs what a multiproof does. Reruns of imports use the same reads |

With both, 99,438 of 1.5 million records with 512-byte payloads took 1.91, 1.76 and 1.89 s, and 3.8 s with `--json`, on ten cores of a heavily loaded machine.
The two changes were not measured apart, nor alternately with the old code. That misses the target of 1.5 s. One validator's read budget alone needs 1.4 s for those bytes,
so either of two validators now sends each page's entries. For 100,000 of 1.09 million records, under similar load, that alone changed 2.45 to 2.86 s into 1.91 to 2.41.
A runtime with several threads then gave 1.79 to 1.86 s, which still misses the target. The remaining limit was not found. Reruns of imports were not timed.
A filtered subscription skipped those 1.09 million records in 3.67, 3.90 and 3.90 s.

## The trade index at peak load (U6)

To save processor time it grew only in calm hours or after a query. Its newest records are now a vector that is sorted once per run, in place of a B-tree, and it is always extended.
Merges no longer block appends. Its cost at peak load was not measured.

## Filtered subscriptions

They skipped 86,000 records a second with 512-byte payloads, which is the read budget of 500 Mbit/s: it charged the omitted payloads. It now charges the sent bytes,
but at least an eighth of those read, so that large payloads cannot make one key read gigabytes a second. That allows 276,000 such records a second. The rate itself was not measured again.

## Times

A server-side search would take one round trip, but needs a call and two proofs. Bisection in the client takes 32 ordinary look-ups at 3 billion records, and no validator can falsify it.
An idle ledger has no head after `--until`, so the client asks for an empty block as the proof of an expiry does (R3).

## Days until the disk is full

Samples of the free space would be lost at each restart, and dip with each merge. The blocks' timestamps give the growth of any window with one bisection.
The window is 30 days, because an hour of peak load equals months of calm traffic.
