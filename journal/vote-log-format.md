# The vote log's second format

## Problem

Zeroing the last 4 KiB of a log removed two synced groups, and recovery took that for a torn tail. Appends shared a sector
with synced votes, so a power loss could do the same, and nothing recorded that the last group had been synced. Also, the core
replays records as verified, while only CRCs protected them.

## Sectors

Each fsync is preceded by a padding record up to the next 4,096 bytes. Recovery pads too, because it keeps, and may resend, the
valid records of a torn group.

| Evidence that the last group was synced | Result |
|---|---|
| A trailer, written after the fsync | Lost with the tail that it describes |
| A fixed sector that every fsync includes | One more disk write on every vote's path. Not built |
| A small file, overwritten after the fsync and never synced | Chosen. It is exact after a crash of the process. After a power loss it is as old as the kernel's last write-back, but still true |

So a disk that loses its last synced group *in* a power loss is still found only by the peers (D3).

The ledger's last segment, `certificates` and `head` also rewrite sectors that hold synced bytes. They are unchanged: segments have the same
bytes on every validator, which syncs at its own times, so they cannot be padded. Unlike a vote, their content is on other validators, and a
ledger that is shorter than its `durable-length` is repaired from them. Loss needs the same sector destroyed at every honest holder
after each has pruned its log. Files that are replaced by a rename do not have the flaw. [torn-sectors.md](torn-sectors.md) closed this gap later.

## The MAC

Thread CPU time on a busy AMD EPYC with VAES, one run, in GB/s:

| Record | CRC-32 | AES-128-GMAC | `StorageKey` (SipHash, BLAKE3 above 4 KiB) |
|---|---|---|---|
| 256 B | 8.2 | 1.7 | 1.7 |
| 2 KB | 21.5 | 6.6 | 2.4 |
| 8.4 KB | 41.5 | 17.2 | 1.0 |
| 65 KB | 45.1 | 20.8 | 3.5 |

At 26 MB/s in batches of 8.4 KB, BLAKE3 would take 2.6% of a core and GMAC takes 0.15%. The CRC stays, because it tells a torn record
from a forged one, and `reconstruct-log` reads donors' logs without their keys.

Two drafts were wrong. The offset as the nonce repeats after a truncation, and a repeated GMAC nonce reveals the authentication
key, so nonces are random. A chain of tags alone lets an editor drop the first records of the oldest file, so each tag also covers its offset.

The whole log, with 3,100 such batches and 100 syncs per second of load, in three alternated runs of 260 MB:

| Version | Share of a core, tmpfs | On ext4 | Bytes appended |
|---|---|---|---|
| 1 | 1.30, 1.30, 1.24% | 3.03, 2.54, 2.21% | 26.14 MB/s |
| 2 | 1.32, 1.83, 1.60% | 2.69, 2.80, 3.06% | 26.63 MB/s |

The medians differ by 0.3% of a core, including a copy, because GMAC needs contiguous input. Files grow by 1.9%. By calculation the device
writes about as much as before, since version 1 wrote each group's last sector twice.

## Version 1, and downgrades

Treating every old log as lost would halt an upgraded ledger, because more than f would be lost at once. An explicit upgrade command would
exclude downgrades, but an operator who forgot it would cause that halt. A mark in the key file fails for read-only and restored key files.

So the first start converts the log, with a warning, and then creates `vote-log-version`. An editor can delete that file: whatever 0.1.0 could
write without the key, an editor can write too, and no local check tells the two apart. The conversion therefore trusts as little as it can. It
verifies the signature of every vote and certificate, and requires the votes to be the validator's own. The core verifies batches anyway.

An editor who removes the file can still omit records, and plant the unsigned ones: blocks, start counters, and the marks of a rejoin or a
reconstruction. That can make this validator one of the f faulty ones. So can restoring an older copy of a version-2 log, which no MAC
prevents, and the peers' answers (D3) are the defense against both.

The MAC key changes with the validator's key. The log is rewritten under the next key before that replaces the old one, so a rotation
needs no rejoin.
