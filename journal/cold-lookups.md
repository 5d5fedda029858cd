# Look-ups on a cold ledger

## Problem

At 10 million records a look-up with its proof had a p99 of 16 ms, against a target of 10 ms.

The first guess was the chain of dependent disk reads: the location, the entry, and one read per stored level of the
tree. That makes 8 at 10 million records and 10 at 3 billion. But a random read took 0.06 ms (p99 0.3 ms) on that
disk, so the chain explains under 1 ms. The look-ups were waiting behind other reads.

## Causes and changes

1. The harness copied the preloaded ledger, so every file was newer than the head. Each validator rightly distrusted
   them and re-read everything at 256 MB/s during the measurement. The harness now checks each copy and then appends a
   block, which gives the state of a validator that has been running.
2. That disk has a read-ahead of 8 MiB, which the scrubber's and the trade index's reads of 1 MiB triggered. Segment
   reads now use `POSIX_FADV_RANDOM`, except in scans at full speed and for range headers.
3. The location and every level of the proof follow from the position. They are now requested together with
   `POSIX_FADV_WILLNEED`, so a look-up waits for the disk twice at any size. This should matter most on a disk with
   a millisecond of latency, which was not available.

| p99 of the worse auditor, ms | Records | Runs |
|---|---|---|
| Before, commit 6571989 | 10 million | 12.5, 12.5, 11.0 |
| All three, alternating with those | 10 million | 4.9, 5.0 |
| Change 1 alone | 5 million | 4.7 |
| All three | 5 million | 4.0 |

So most of the gain corrects the benchmark, and changes 2 and 3 together gave 0.7 ms in one pair of runs. The old
figure is still what auditors see while four validators re-read their ledgers on one disk.

A cache of the upper levels was not built: they are a few pages that every look-up reads, so the page cache keeps them.
