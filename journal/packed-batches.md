# Packed batches

**Problem.** A request of 715 bytes on average repeats the ledger id, the digest of its payload and often its client key: 96 bytes that the receiver of a batch
can compute. Every validator receives them, and writes them to its vote log.

| Option | Saves per request | Cost |
|---|---|---|
| **Omit them on links and in the vote log, and unpack on receipt** | 60 bytes, or 92 if the key occurs earlier in the batch | One copy, and an uncommitted batch holds both encodings |
| The client's index in the registry | 32 more bytes for a first occurrence | Decoding would depend on the chain state, and validity no longer on the bytes alone (L4) |
| Sign the envelopes only, whose digests cover the payloads | Also one hash of each payload, about 0.3 us | A new form of `invalid_batch` evidence, in both verifiers |

**Decision.** The first. The id, the signature, evidence and the quotas still refer to the unpacked batch, so no signed format changes, and a packed encoding need not be canonical.
A batch with a wrong ledger id or payload digest cannot be packed, and travels as before, so it still convicts its owner.

Unpacking hashes each payload, so verification no longer does. A validator that does not verify a batch now hashes its payloads too, about 0.25 us per request, on the `transport` thread.

The decoder checks that the requests which it parses have the boundaries that the items state. Otherwise an item's hints could hold a whole request, whose payload
nobody would hash (`packed_item_whose_hints_are_a_request_is_refused`).
