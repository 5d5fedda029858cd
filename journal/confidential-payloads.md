# Confidential payloads

**Problem.** Every member read every payload. The manual advised encryption, but the registry had no keys, and a second encryption of a record was a conflict.

**Library.** rustls implements HPKE on AWS-LC, and both were already linked. The `hpke` crate would have added a second X25519 stack; it was not measured.
rustls takes no ephemeral key from its caller, so RFC 9180's vector (A.2.1) tests opening. Sealing is tested by a second implementation on libsodium that passes the same vector.
One model wrote both implementations, so the second shows that `docs/formats.md` is right, and less that it is sufficient.

**Learning a key.** A member proof shows that a key was registered, but not that it is current, so one validator could serve a stolen, replaced key. A sender
takes the registry that f + 1 validators report at a linearizable head, for at most 10 s. A missing key forces a new download. A member that registered a key in
every block would keep those reports unequal, hence the limit of 10 a day. Auditors sign no entries, so a quorum registers their keys, as it does their signing keys.

**Departures from [the plan](format-4.md).**

- A key id has 4 bytes, not 8. Three recipients and the sender then add 397 bytes; the plan gave 409.
- A checksum of the recipients' names lets a retry compare them after a recipient has replaced its key. The alternative was a history of keys in the registry, and a download at each conflict.

**Retries.** The submission task decrypts both requests, before an ordered chain sees the conflict; later, a repeated stream update would already have failed its successors.
Deterministic encryption would have needed no comparison, but is a new construction, and breaks at a key replacement. A rejection has no payload, so a retry
compares its length: another plaintext of that length gets the rejection instead of a conflict, and neither commits.

**Imports leaked.** A row's id and the opening label were public hashes of the plaintext, so a rival could have tried amounts. An encrypted row's id now covers only
its kind, trade and index, and the hash of all rows is inside an encrypted marker. A secret salt in that marker would have kept reordered files equal, at the
cost of ids that are unknown before the first commit. A file whose rows of one trade and kind are reordered is refused instead.

**Figures.** A release build, 4 validators and the command on 10 cores of a shared machine; three alternating runs. The file has 100,000 rows of 256 bytes, each of its own trade,
for three recipients and the sender.

| Operation | Plain | Encrypted |
|---|---|---|
| `submit --file` | 2.03, 2.23, 2.14 s | 4.87, 5.21, 4.77 s |
| Its processor time | 6.0, 6.5, 6.1 s | 21.5, 24.6, 23.9 s |
| One `submit` | 22, 15, 15 ms | 22, 24, 19 ms |
| `export` of 100,000 encrypted records, without and with the key | 0.19, 0.21, 0.19 s | 0.94, 0.87, 1.00 s |

`--attachment` of a sparse file of 1 GB took 0.68, 0.66 and 0.65 s, with the peak memory of any other call (at most 73 MB).

**Open.** Encryption costs about 170 us a record, on the calling thread. So one thread can reach only about 4,000 records/s (computed, not measured): a Python client, a
sequential loop in Rust, or a file with streams or one trade. A bounded pool in `encrypt_record` would lift that for Python's `submit_many`.
