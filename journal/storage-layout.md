# Storage layout

## Problem

D2 asks for the same segment bytes on every validator, rebuildable indexes, and start-up that does not grow
with a 2 TB ledger. A validator commits about 100 blocks a second at peak, and system calls and thread
wake-ups are what 31 validators on one machine run out of. In calm hours most blocks hold one entry.

## Decisions

The alternatives here were compared on paper, not built.

**One byte stream, cut every 64 MiB.** Segments that end at block boundaries need a directory of their
offsets. With a fixed length, an offset names its file, and it is the same on every validator. Catch-up uses
that: it asks peers for adjacent byte ranges of one size, which heights cannot give because blocks range from
174 bytes to over 100 MB. A block has no checksum, because its header's hashes cover every byte and T3 does
not trust a stored checksum anyway. A block with one tip costs 225 bytes besides its entries.

**Certificates apart.** Validators hold different votes for one block, and a certificate per block (1.6 to
2.3 KB) would triple a calm ledger. One is kept per MiB of blocks. The head's is overwritten in two
alternating records, so SIGKILL loses no commit that was served. An overwritten record is not durable, so a
sync first appends the head to the sparse file. A range carries all of its source's certificates; with only
the last one, the gaps would grow with each generation of catch-up.

**Indexes are written only at checkpoints.** Writing them at each commit would add at least four system
calls. A commit makes two: a vectored write of the batches' own bytes, and the head record. The indexes of
the last 64 MiB are in memory, where they also serve the proofs of new entries, and opening replays those
blocks.

**Every fourth level of the Merkle tree.** All levels take 72 bytes per entry with checksums, and one seek
per level. Every fourth takes 38 bytes and a quarter of the seeks, for at most seven extra hashes per step.

**Payloads are written twice,** to the vote log and to a segment. Segments are in ledger order and hold no
skipped request, which the log cannot know when it writes. `write-path.md` compares writing once.

**The vote log's records start with a random marker.** D1 looks for a later record that names a synced
offset. After an invalid length that search is over raw bytes, which include client payloads. With a fixed
marker, a client could embed a record that turns a torn tail into corruption on every validator at once.

**A lost log stays in place until its replacement is durable.** The first plan was to move the damaged files
aside at once. A crash between two renames can then leave files that look like an intact log.

**An end-of-file record follows each rotation.** Without it, deleting the newest file leaves a valid older
log. A missing oldest file still looks like pruning.

## Figures

`cargo run --release -p kiravale-ledger --example store_benchmark -- /dev/shm increasing 4000`: 1.6 million
requests of 708 bytes, three runs, CPU time except for open. The machine (32 cores, AMD EPYC) had a load
average above 120 from other work.

| Operation | Range |
|---|---|
| Build, per request | 0.8 to 1.1 us |
| Commit, per request, with the write to tmpfs | 0.9 to 1.4 us |
| Checkpoints and merges, per request | 0.5 us |
| Entry and proof, just committed | 1.6 to 1.9 us |
| Entry and proof, random position, page cache warm, verified against the root | 45 to 50 us |
| Open, wall time (47 ms at 4 million requests, which left a shorter tail to replay) | 165 to 220 ms |
| Verifying scan, one thread | about 500 MB/s |

## Limits

- A damaged request index costs a rebuild of all derived files, at the speed of the scan.
- A rebuild ends the ledger before the first damaged block and keeps the rest in `discarded/`; catch-up
  fetches it again. `tamper-repair.md` covers the repair of single ranges.
- One test assumed that opening notices a shortened segment below the checkpoint. It cannot, without work
  that grows with the ledger; S1 and verified reads find it. The test now cuts the whole stream below the
  checkpoint, and leaves gaps only above it.

## Review of that test change

Model-made, independently of the change. The first version of the test was never committed, so
the review rests on the description above and on the code.

The old expectation was wrong: opening would have to examine every segment, against D2. But the replacement
was less strict, because no test opened a ledger with a shortened segment below the checkpoint any more. Only
a deleted first segment and edits to a running ledger were covered.
`gap_at_every_byte_below_the_checkpoint_is_recovered_or_reported` restores those inputs. For each length,
opening either falls back to a prefix that is fully readable, or keeps the head while S1 fails and no read or
look-up gives a wrong answer. It passed without a change to the store.
