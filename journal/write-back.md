# The tail of a vote on a real disk

## Problem

A block is built twice on a request's path, by the sequencer and by each voter, and the vote log is synced after each build. We
expected memtable freezes, merges, checkpoints, new segments or the ledger's lock to put a tail on the builds.

## Method

Temporary probes recorded every duration. Four validators ran on loopback and one virtual ext4 disk without a journal, at 40,000 tx/s with the
payloads of `peak.toml`, for 17 s: 3,200 builds of 850 requests, and 28 checkpoints. The machine had a load average of 40 to 100 on 32
cores, so every figure includes waiting for a processor. Times are in ms.

## The guess was wrong

| Step, before any change | p50 | p99 | Maximum |
|---|---|---|---|
| Build | 0.59 | 2.8 | 6.8 |
| Its first wait for the ledger's lock | 0.00 | 0.00 | 0.4 |
| Append, on its own thread | 0.57 | 2.9 | 8.3 |
| Memtable freeze, within that | 0.62 | 1.8 | 1.8 |
| Ledger sync, in the background | 20 | 90 | 90 |
| **Vote log sync** | 0.81 | 7.1 | **59** |

No build waited for the append queue. The builds' tail follows the machine's load, as that of every other step does. The `ledger` thread
used 4% of a core and `ledger-append` 5%, which by proportion is 30% and 38% at 300,000 tx/s. In the most disturbed run they used 7% and 8%.

The tail was at the disk. Appended blocks stayed in the page cache until a checkpoint or a pruning synced up to 64 MiB at once, and the vote
log's fsync queued behind them. All validators reach a checkpoint at the same position, so no quorum avoids it.

## Options

| Option | Assessment |
|---|---|
| `sync_file_range` after each append | No journal commit and no flush of the device, but it needs unsafe code. Not built |
| `POSIX_FADV_DONTNEED`, which also starts the write-back | It may evict pages that readers want next. Not built |
| Direct I/O | The append, and so every reply, would wait for the disk. Not built |
| **`fdatasync` on a background thread after each MiB** | Chosen. Tables, runs and the trade index sync after each MiB too, because one merge can write a GiB |

## Result

Three alternated pairs. The machine was most overloaded during the first run with the change.

| | `voter_sync`, p50 | p99 | p99.9 | Longest vote log rotation |
|---|---|---|---|---|
| Before | 2.5, 1.9, 1.9 | 24, 21, 27 | 48, 47, 52 | 57, 45, 63 |
| After | 3.1, 2.3, 1.9 | 19, 11, 10 | 27, 16, 18 | 26, 28, 22 |

The cost is about 30 more fsyncs a second at peak. The two parts were not measured separately, and the runs were too short for a merge.
End-to-end latency varied too much with the machine's load to show the gain. A rotation of the vote log still takes 6 to 14 ms at the median on
the log's own thread, once in 2.3 s.

## K236a: a slow disk

With 200 ms per fsync, one for each MiB of the tables and the run made a checkpoint slower than the peak load, so commits waited in memory.
Those files now use `sync_file_range`, which waits only for the previous MiB and flushes no device cache, and one fsync at their end. That is the crate's
one `unsafe` system call. An interval that grows with the fsync's duration would also grow with its own bytes. Segments keep `fdatasync`, because nothing waits for theirs.
`checkpoints_on_a_slow_disk_sustain_the_peak_load` counts the calls. The memory in `slow_validator.toml` and the vote log's tail were not measured again.
