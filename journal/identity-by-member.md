# Identity by member

## Problem

Release 0.1.0 deduplicated by (client key, request id). A member that replaced a key and resent its outbox recorded
payments twice. Outputs took the member from the genesis file, so a later key had none.

## The index

| Option | Result |
|---|---|
| Keep the index, and look the id up under each key of the member | 65 look-ups per random id, and up to 10,000. Not built |
| Key the index by (member, id) | An old ledger may hold one id under several keys, each of which must find its own record. Not built |
| Hash only the id, keep the signer in the record, and choose by the registry | Chosen. Records keep their size, and the index needs no registry |

The fast path compared an id with its client's highest. A member's highest id does not work: its systems interleave,
so most new ids are below it. The bound now covers only the entries before the active memtable, which is always probed.
UUIDv7 have their own bound, or one system with UETRs would slow all of its member's others. A system whose clock is
far ahead still does, to the cost of random ids.

`store_benchmark /dev/shm ORDER 1500`: CPU time in us per request, 2,000 clients of 31 members with clocks 100 ms apart,
three alternated runs of a62bdf9 and its parent, at a load average of 70 on 32 cores.

| Ids | Build, before | After | Commit, before | After |
|---|---|---|---|---|
| UUIDv7 | 0.79, 0.76, 0.71 | 0.91, 0.89, 0.75 | 1.18, 1.08, 1.02 | 1.24, 1.21, 1.08 |
| Random | 1.49, 1.41, 1.36 | 1.24, 1.45, 1.27 | 1.22, 1.13, 1.09 | 1.14, 1.24, 1.09 |

For UUIDv7 that is 0.10 to 0.26 us more, or 0.12 to 0.32 cores for 31 validators at 40,000 tx/s. A first comparison
showed 0.6 us: only the old binary had link-time optimization.

## Blocks that the old release voted for

A vote log holds batches, and its blocks are built again after a restart. Under the new rule one of them could get
another hash, and a certified record would be lost. A rule version in the header would change a format that every
client verifies, and a faulty leader could choose the old version. Instead the builder gets the expected hash of a block
that is logged or certified, and uses the old rule only if the new one misses it. No honest validator casts the first
vote for such a block, so only the old release makes them.

Tried with real processes: the old release certified one id under two keys, all four validators were killed, and their
ledgers were replaced by earlier copies. The new release rebuilt both records from the vote logs.

## What an old client is told

It accepts only a certificate of its own key. Had a look-up said "absent", it would report that the request can never
commit, and the application would send the payment with a new id. So look-ups also return the other key's record. The old
client then times out, and has no evidence to submit. An absence receipt keeps its meaning, that this key has no such
record. Omitting another key's record is therefore outvoted by f + 1 answers, but cannot be convicted.

## Proving the member

An SDK needs a proof too, or a faulty validator could answer with a colluding member's record of the same id.

| Option | Result |
|---|---|
| The registration entry alone | Wrong: it may be another member's proposal. Python's subscriptions had this defect |
| A registry hash in the header | Changes a released format, and covers no old block |
| Signatures of f + 1 validators | Exact and short, but neither one HTTP call nor an archive can produce it |
| The entries that authorized the key, back to the genesis file | Chosen. Usually one entry, fetched once per key |

Inclusion cannot show that no approval was withdrawn, so a key is now reserved once a quorum has ever signed for it. A
member could lengthen its proofs, and those that it approves, by 10,000 replacements of its governance key; the limit is
now 100 in a row. Neither rule covers entries that the old release recorded.

## The end of access

Roles were copied to the API after each commit, after an import's fsync, and at a seal only 250 ms later. Closing
connections sooner would have left a race. Roles now come from the state that the ledger publishes together with its
head, and each response checks them after it is read.

## Stored history

`--from` could open a backup with the store, but that writes indexes, and an archive has none. One verified pass instead
keeps the hashes that the selected entries' paths need. A timeline among 100,000 records of 400 bytes took 0.16 s from
an archive, whose `audit verify` took 0.15 s, and 0.19 s from a data directory (test build, one run).
