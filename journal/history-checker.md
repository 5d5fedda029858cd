# The history checker

## Problem

A peak run has up to 4 million requests and 31 ledgers of several GB. The checker must cover every promise without
slowing the load generator, and finish in about a minute.

## Choices

Only the chosen options were built, so the alternatives have estimates.

| Question | Choice | Alternative |
|---|---|---|
| Comparing ledgers | Verify each one's bytes against its own headers, compare header hashes, and index only the longest | An index per ledger needs 31 times about 1 GB |
| Trusting the offline reader | Verify chain, roots and payload digests again | Half the hashing, but a bug in the store's verifier would hide itself |
| Linearizability | The ledger gives the order, so one comparison per request suffices: its position must be at least the length of every head seen before it was first sent | A general search over orders is needless here. Comparing positions alone is weaker, because a certificate reveals its whole head |
| Auditors' bytes | One CRC-32 sum per range | SHA-256 again costs about 0.25 cores for ten auditors at peak. The SDK has already checked SHA-256, and no fault targets the checksum |
| Cancelled tasks | A guard records "unanswered" when it is dropped | Recording only on completion makes a cancelled request look like an entry that nobody sent |
| Several machines | Keep histories apart, and apply clock error only between them | Widening every interval on merge also weakens the check within one machine |
| Files | JSON lines; a ledger that is a prefix of another shares its block file | 31 copies are 120 GB in Base64 |

## Measured

One run, on 32 cores at a load average of 75 to 150 from other work, with one tmpfs ledger read 31 times: 4 million
requests of 512-byte payloads, scan 28.6 s, check 32.4 s, 3.1 GB, 1.6 us per recorded submission. The whole process
used 577 CPU seconds, signing the requests and building the ledger included. An idle machine was not measured. The
second read of the longest ledger and the key look-ups run on one thread, and are the first things to parallelize.
