# Read receipts

## Problem

A receipt must bind every byte of a response of up to 1 MiB. The evidence made from it must fit one
ledger entry (256 KiB), although one served payload alone can have that size. And signing must cost
almost nothing, because a follower at peak load takes 26 MB/s from a saturated validator.

## Options

| The receipt signs | Hashing by the server, per MiB | Evidence |
|---|---|---|
| SHA-256 of the response | All of it, about 0.6 ms | The whole response: too large |
| A list of (leaf hash, hash of the served payload) | 64 bytes per entry, and each leaf again for cached entries | 64 bytes per entry, which caps a response at about 3,000 entries |
| The subtree hashes of the range over *served leaves* (chosen) | None: they are in the tree | The receipt alone: the head and under 130 hashes |

The costs in this table are estimates from SHA-256 throughput, not measurements.

A leaf covers the payload only through the digest in its envelope, so signing tree hashes does not bind
a payload that differs from that digest. The served leaf closes this: it equals the leaf if the payload
matches, and is a hash of the leaf and the actual payload otherwise. The reader hashes the payload
anyway. Every false range, whatever was changed, then reduces to one case: the signed hashes and the
signed proof do not give the signed root. No evidence holds an entry's bytes.

Only the signature travels. The reader rebuilds the receipt from the response, so a mismatch between
the two cannot be overlooked.

## Dates

Evidence counts only if its receipt echoes a head from after the validator's last clearance. The first
draft sent that hash once per stream. A follower that had been connected since before a clearance would
then have produced only stale evidence. Streams are now reopened in each epoch and every 20 s, and after
stale evidence the SDK fetches a newer head and reads the same positions again.

## Absence and completeness

"Not found" and "these are all entries of the trade" have no Merkle proof. A sparse Merkle tree in the
header would give one, at the price of a random tree update per record on every validator. Instead the
receipt signs the list of positions, the reader takes the union of f + 1 lists, and a certificate for a
missing position refutes the receipt.

A subscription cannot afford f + 1 streams. It gets the envelopes of the entries that do not match, so
the ordinary range proof shows that nothing is missing. With the payload mix of `peak.toml` that is about
a third of the full stream.

## The trade index

An index on the commit path would add a hash and a write per record to every validator at peak load.
The index is instead built by a background task from certified entries, and is deferred while the ledger
is busy and nobody has asked for a timeline for a day. The price is a refusal for the first query after
such a peak. It is sorted runs of (64-bit hash, position) and not the request index's format, because
that one is tied to the ledger's checkpoints and holds one position per key.

The first version worked off a backlog at full speed whenever the ledger was calm. In a benchmark with 31
validators on one machine, they then used about 20 cores for three seconds after the load ended. A stall of
consensus also looks calm, so that work would start during a recovery. Without a query, the task now indexes
1 MiB per 250 ms.

## Auditors at peak load

Fifty auditors that scan at 50 Mbit/s each cost about 1.7 cores in the load generator, which shares the
saturated machine with the validators. p99 was 960 and 975 ms without them and 1,099 ms with them. A second
run with them was invalid: validators and generator together got 15 to 22 of 32 cores, the generator missed
its schedule by 1.5 s, and the system switched modes. The cause of that run is not established. All four runs
had the unpaced index task, and 25 to 30 cores of background work on the preloaded ledger at their start.
