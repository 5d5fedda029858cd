# Every BFT epoch re-reads every byte

## Problem

S1 skipped segments whose metadata had not changed since they last passed. A write through a mapping whose pages are already dirty changes
no file time. In 0.1.0, optimistic mode returned with such edits of a segment and of a tree file on disk. The test shows that only on tmpfs
and after one earlier BFT epoch; on ext4, 0.1.0 passed it, probably because write-back had protected the pages again.

## Options

| Option | Result |
|---|---|
| Each Match follows a whole read of its own | A Match lasts 15 s, and a seal needs all of them at once. With reads of minutes that end at different times, there is never a seal |
| One whole read, then sign the current head | The Match would vouch for blocks that nobody read |
| **One whole read per epoch, extended to the new blocks** | An edit that keeps file times and follows the read is missed until the next read |

To shorten that window, a read is repeated once it is older than 2n times its duration. All repeats together then take at most half of the
time, so a seal stays possible, and a small ledger is read wholly for every Match.

The reads use direct I/O. Evicting the pages first would leave mapped ones in the cache, and evict what look-ups need. A check of a
ledger of about 1 GB that had just been written made the process read 1.17 GB from the device.

The rate curve of [check-pacing.md](check-pacing.md) is gone, because its floor was below the ledger's growth. The check has half of the
processors at nice 5. That entry's finding stands: 31 validators on one machine compete with their own checks.

We have no clean figure under load yet. With four validators pinned to four hardware threads each, on a machine whose load average from
other work was 60 to 100, 2.85 GB took 11 s before the load began and 2.93 GB took 32 to 46 s while the cluster was overloaded fivefold.
Optimistic mode returned with 1.5 million requests still waiting. The CPU cost is about 1.3 µs per entry, or 2 s per GB.

## One read at a time

Each of a check's eight threads had a direct read of 1 MiB at the device, and the vote log's fsync queued behind them. On our virtual disk one
`dd` reads 2.0 GB/s, and eight read 1.4 GB/s together. The threads now take turns to read, and still hash in parallel. Four validators with
7 million records on that one disk, at 100 tx/s, one run each:

| Reads per validator | Vote log sync, p50 / p99 | p99 of a second | Re-read of 2.9 GB |
|---|---|---|---|
| Eight | 19 / 34 ms | 136 to 177 ms | 9.8 and 10.8 s |
| One | 5.6 / 12 ms | 48 to 65 ms | 11.0 and 11.4 s |

Without a re-read the p99 was 38 ms. A network disk with a high latency would lose more of the re-read's speed. That only prolongs BFT mode.

## What failed

- A Match from the read at the start of the epoch was still recent at the seal, although a later check had failed. Only a check that begins
  once the observation windows end now yields one.
- A failed whole read was repeated at once. In the simulator, where a check can take no time, two campaign seeds never ended.
- Rewriting the vote log before every Match needed no comparison, but hid an edit from the operator and pruned the votes by which two tests
  judge a Rejoin. The log is now verified, and rotated only if that fails or a rotation interferes.
