# Finding and repairing edits

## Problem

T3: an editor can rewrite segments, tables, the request index, the checkpoint and stored certificates, with
correct checksums, while the validator runs or not. It cannot forge votes. The validator must serve nothing
wrong, notice soon, and fetch only what is damaged. Re-reading new segments at peak load would cost about
1 s of CPU per GB, or a core for 31 validators on one machine.

## Noticing

| Option | Verdict |
|---|---|
| Re-read every segment whose ctime changed | The open segment always has, so this re-reads all new data |
| inotify | Wakes on each own append |
| `fstat` before and after each own append, and a poll of the rest | Chosen. Two system calls per commit, and no read unless another program wrote |

An edit that lands between an append and its second `fstat` is missed, and left to reads, S1 and the scrub.

Stored fingerprints can be rewritten while the validator is stopped. A keyed checksum would not help: the key
is in the same directory, and every index would have to be rebuilt at a key rotation. Instead a fingerprint
counts only if its ctime precedes the head's timestamp, neither of which an editor of files can choose.

## The request index

A false "absent" is the one answer that no proof exposes.

| Option | Verdict |
|---|---|
| Commit to the key set in each header | A collision-resistant set hash costs a microsecond or more per request |
| Look up every key during the scrub | A random read per entry |
| Compare sums of a randomly keyed hash over both sides | Chosen. Both reads are sequential |
| Refuse absences after every start until that comparison | Hours at 2 TB. Done only if a file is newer than the head |

The first version made S1 re-read everything whenever the index was under suspicion. A crash within a commit's
latency after a checkpoint causes that suspicion, so some ordinary crashes would have kept a 2 TB ledger in BFT
mode for a whole re-read. Now only the absences wait.

## Repair

No certificate covers a stream offset, and the local tables may be edited, so f + 1 peers must agree on the
offset of a fetched range. Listing all damage first was rejected: after a deletion every later block has moved,
and each probe would fail. A fetch that doubles while damage continues fetches at most twice the damage. A
deletion at 30% of a 170 MB ledger, with everything recomputed, took seven fetches and 1.2 s.

A failed replay at start may be a power loss or an edit. Reporting all of them would make every validator
re-read its ledger after a power loss. It is an edit if it lies in bytes that were durable, if a later
certificate has invalid votes, or if no byte is missing and no sector is zero.

## Speed of a re-read

The first re-read hashed the blocks of one stream on 8 threads and did the rest on one: 760 MB/s, because that
one thread missed the cache on every entry. Now each thread takes whole segments. An offline scan has no
tables to start from, so it keeps the first design, without the comparison of tables and keys.

## Open

Look-ups on 10 million cold records had a p99 of 16 ms, and 5.5 ms on 1 million. The validators used 1.6 cores more
throughout. The likely cause is the trade index, which preloading does not build and which then shares the read
threads and the disk; a build also ran on the machine. Neither was confirmed.
