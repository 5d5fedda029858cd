# Ledger format 4: one manifest

## Problem

Three files described the end of a ledger: `head`, `durable-length` and `tail-copy`. None said whether the writer had finished, and only one had a MAC.

| Bug | Effect |
|---|---|
| K336 | After a power loss, `ledger/` is a valid older ledger, and the last commits are only in the vote log. `backup` omitted them with status 0 |
| K331 | A `head` truncated at a record boundary equals an interrupted commit. `backup` held 0 of 22 entries with status 0 |
| K325 | An older `durable-length` hid the loss of the last certificates |
| K248, K277 | `audit verify` had two results, so it reported a power loss as an edit |
| K337 | Recovery did not know that an unreadable `certificates` had no synced byte |
| K168 | Recovery believed a forged `durable-length` |

Each earlier fix inferred the end from one more combination of files. A ledger of 2.5 TB also has 40,000 segments, so nothing that a sync writes may list them.

## Decision

`manifest` has two parts. The **statement** holds the ledger id, the segment length, the state, the synced length with its certificate, and the last
partial sector of each growing file ([torn-sectors.md](torn-sectors.md)), which also gives that file's synced length. The synced length implies the list of segments.
Before it lie two **head slots**, in sectors of their own, which commits overwrite in turn with no fsync. A slot holds a certificate, so it needs no MAC.

| Option for a sync | Assessment |
|---|---|
| Two statements, overwritten in turn | One fsync. Damage to the newer one equals a torn write, so a reader falls back silently: K325 again |
| A log of statements | The same at its tail, and it needs compaction |
| **Write a new file, and rename it** | Two fsyncs, where the three files took three. An invalid statement is always damage, and a reader never sees half of one |

The statement has a MAC for the validator, and a checksum for readers without the key. Those verify its certificate, and that a closed ledger ends exactly there.
An editor who truncates the ledger and writes a matching statement makes a valid older ledger, which only a comparison with a validator's head reveals.

### States

| State | Written | An offline reader |
|---|---|---|
| Closed | At a clean stop, and at the end of a backup | Requires exactly the stated end |
| Closed prefix | By a restore, and by a backup whose source gave a warning | The same, with a warning |
| Open | By a start from Closed, before the first append | With a live writer, waits until a head covers the stored blocks. Without one, exits with 6 |
| Unconfirmed | By any other start, until a quorum has confirmed the head | Exits with 6 |

Two states are not enough. A validator that starts after a power loss, and is stopped before it has recovered its last commits, would close a ledger that lacks them.
Replaying the vote log does not suffice either, because it may hold only the vote for a block that a peer has certified. A linearizable head covers every certificate that exists.

A model-made test found two holes in the first version. It confirmed a new ledger at height 0 unless the vote log showed a start, which a lost or
newly initialized log does not (K472). A new ledger now needs a linearizable head or a live commit. It also closed every finished copy, so an accepted prefix passed as complete
afterwards (K473). A copy now inherits the doubt of its source.

The writer holds an `flock` on each manifest that it writes. The data directory's lock would not do: a validator holds it during its recovery, while the manifest is still that of the crash.

In a ledger that nobody closed, damage after the synced length, or in the last synced sector, is undecided: a power loss and an editor can leave the same bytes.
Any other damage is a failure, whatever the state. `--accept-prefix` accepts an unknown end, and never damage before the synced length.

### Earlier formats

They do not record a clean stop. Refusing them would refuse every existing backup, so they are read with a warning, unless their files show an interrupted write.

The first start converts the three files into a manifest, then writes version 4 to `format`, and then removes them. `format` is the commit point: before it, the manifest is ignored and
converted again, so an earlier release can still run. No segment is written. A checkpoint's version is the domain of its MAC, and one of format 3 is converted, so its indexes stay.

## What builds on it

**Certificates of variable length.** Checks, repairs and erasure marks address `certificates` by record index, and ten years give 2.5 million records.

| Option | Assessment |
|---|---|
| Records for 256 votes | 17 KB for each sync of any ledger, and a migration that rewrites 11 GB |
| Rewrite the file when the set outgrows it | The same 11 GB, during a set change |
| Length-prefixed records | No bisection, and a repair cannot replace a record by a longer one |
| A pointer into an append-only file of votes | Each repair leaves bytes that no check covers, and that file needs its own copy of a last sector |
| **A certificate that is too long continues in a slot with the same index** | No migration, no allocation, and no file up to 64 validators. Slots are sparse, and share no sector |

**File identities and verification times** change one segment at a time, long after the sync that closed it. They belong in a table with one MAC-authenticated
record per closed segment, overwritten in place with no fsync. A lost or older record makes that segment count as changed or as least recently verified, so it only causes a read.
This table is not built yet: only a short integrity check would read it.

**Closed segments** keep their fixed length, because peers address the stream by offset. A segment verifies from the block boundary before it to the first certificate after it,
at most about 1 MiB further. Where all peers have lost the certificates, that made a check quadratic in the gap (K247). The first read of a gap now proves one header
after each of its segments, and later checks end there. Those anchors stay in memory: storing them would save one read of the gap per start, for one more authenticated file.

**Incremental backups** verified the whole backup, so one new record took half as long as a full run. A run now verifies only its own blocks if the length and change time
of every file are those after the last complete run. That takes one `stat` per segment. It misses only damage that changes no metadata, which `audit verify` finds.

| One new record, three runs each | 0.3.0, release build | Now, dev build |
|---|---|---|
| Under 1 MB | 0.04 s | 0.04 to 0.08 s |
| 540 MB, whose full backup takes 1.3 to 1.7 s | 0.59 to 0.67 s | 0.10 to 0.25 s |

The runs were not alternated, and shared a busy machine. Opening the backup still replays its blocks since the last checkpoint.
