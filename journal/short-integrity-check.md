# The short integrity check

Release 0.5.0 [deleted it](bugs/bug-l7-short-check-passes-edit.md). The table remains, for the scrub.

## Problem

Every BFT epoch made all validators read every byte (S1). In `old_ledger.toml` a key rotation kept the cluster in BFT mode for 49 s, and
2.5 TB would take hours. The scrub ran at 4 MB/s from a random segment, so a pass took six days and no restart remembered it.

## What may be skipped

The chain state says whether the epoch is planned, but a stop is only its sender's claim (A4).

| Option | Assessment |
|---|---|
| Skip old files in a planned epoch | A faulty sequencer would decide what honest validators may leave unread, without a bound |
| Require a proof that the stop was real | There is none |
| **Skip only what the validator's own record covers** | Chosen. A Match then always means that each byte was verified within 24 hours, and has the same metadata. The epoch's kind only decides whether more is read |

A disguised stall thus replaces a whole read by a short one. Its author could have had no read at all by not stalling. A flag or a Rejoin in a
planned epoch would have ended an optimistic one, so it makes everybody's read whole. The core remembers that across a set change, which can retire the flagged key.

## The table

[storage-manifest.md](storage-manifest.md) proposed one record per segment, overwritten in place. Runs of the request and trade indexes are a fifth of the bytes and
have no such index, so the table is one file with one MAC, replaced after each 256 MiB of the scrub and at a clean stop. It has 2.5 MB for 40,000 segments.

| Question | Decision |
|---|---|
| How a fault voids records | Each record holds the sum of three counters at the start of its read: signs of damage, findings in any file, and whole checks. No clock is involved, and a later scrub makes records current again |
| One cursor in place of times | It bounds a byte's age only by two passes, so the scrub would run twice as fast |
| Files that grow: tables, certificates, manifest | A clean stop stores their metadata. Any difference at the next start is a fault. Each start replaces the manifest, so that also reveals a crash and a table that was put back |
| An overdue file | Only it is read. Reading everything would give the same bound of 24 hours |
| A segment whose table records are still in memory | It gets no record, because they are written after its check |

A pass takes 20 hours, which leaves four for stops and growth. A pass holds no run open, because a merge may delete 36 GB meanwhile.

A sampled segment's last blocks reach into the next one. If that is damaged and not in the sample, the repair covers only those blocks, which made a test fail in
29 of 60 runs. A short check that has found anything therefore also reads the segments whose metadata has changed since.

The overflow files of certificates, which exist above 64 validators, are compared only across a stop. An edit of one in a running validator waits for the scrub.

## Measurements

One run each of commit 187a920, on an idle machine with 32 cores and one virtual disk.

| Run | Result | Consequence |
|---|---|---|
| `tools/ledger_size_benchmark.py 100` | The whole check took 50 s. The short one took 3.5 s where its 4 GiB were mostly index runs, and 9.5 s where they were segments | The sample alone used up the target of 10 s, and is 0.2% of a ten-year ledger. It is now 1 GiB, which was not measured again |
| `old_ledger.toml`, all four validators on that disk | A whole check took 64 s, so the one after the crash was still running at the rotation, 40 s later. The new set would then have read everything again. A time limit ended the run before its report | One abort now costs one whole read. A flag, a Rejoin or own damage still repeat it in the new set. The return after that rotation still waits for the crash's read |

The first run's backup failed, probably because two copies of 42 GB exceeded the 78 GB of free space. Only the end of its output was kept, so its other figures are lost.
That commit's script also took the epoch that a set change skips for a return to optimistic mode, so its 0.4 s after a rotation were wrong.

## K122

A read that hung in the kernel stopped the scrub while `/healthz` passed. File operations were already timed for recovery, so the probe now takes
the oldest one of each background thread, and `stat` is timed too.
