# Streams: records with conditions

**Problem.** Two banks that released one payment both got a certificate, also after a linearizable check. `docs/streams.md` describes the
solution, and R6 the rule. This entry has the choices.

## Formats

| The plan in `format-4.md` | Built | Why |
|---|---|---|
| Envelope version 2 | 3 | The byte 2 starts a hint in batches and in released vote logs |
| Leaf prefixes 0x03 and 0x04 | 0x00 | Stock RFC 6962 verifiers check `checkpoint` proofs. The version byte and the outcome in the leaf separate the forms |
| Certificate version 3, archive version 2 | Unchanged | A reader of 0.3.0 already fails at the envelope |
| A record has its resulting versions | Also its member, the previous position and the previous writers | See below |
| The name proof signs the member | The client key | It then needs no state, so the verification threads batch it. The builder has one thread |
| A missing name proof rejects | It is malformed | One reason fewer |
| A proof has `owner` | It has `head`; `name` has the owner | The receipts must end at one certified position |

The three additional fields take about 22 bytes per record, and replace three mechanisms:

- Importing a block writes stream state without reading any. Catch-up, restore and recovery share the code that appends a built block.
- The history of a stream is a linked list, so it needs no second index.
- A subscriber verifies from one entry whether it matches a filter by writer.

In JSON a rejection has no top-level `envelope`, and both SDKs give it the kind `rejection`. Otherwise a program that selects on
`envelope.kind` would count a rejected release as a payment.

## State

Stream states are a second record type in the runs of the request index. They are in the same list and checkpoint, so the MACs, nonces, scrub and
rebuild apply unchanged. A stream may be in several runs. Tiers merge runs that are not adjacent in time, so each run stores its highest position,
and a look-up stops at the first run that cannot be newer. A merge counts the distinct streams in a first pass, because the layout depends on that number.

## Lane order

A plain rotation lets lane 1 precede lane 2 in 30 of 31 blocks. Reversing every second block makes each pair even.

## Pipelining

Updates use the chains of ordered mode, keyed by their first call, so links, retries after a restart and withdrawal exist once. An update that expects
no later version than the pending one is not linked: two callers of one client that compete each get a certified outcome.

A model-made test found three ways around the link. An older record with the first update's id satisfied its successor (K590), so the second update
now waits for the first. A file forgot a rejected row once that was no longer pending (K591). Python started coroutines in the event loop's order (K592).

A failure that arrived before the next call was a fourth: [bug-k590-unread-failures.md](bugs/bug-k590-unread-failures.md).

## Measurements

One run each, on 10 cores of a machine and a disk that builds shared, so the latencies are noisy.

| Run | Result |
|---|---|
| `stream_races.toml` | 106,054 races and 265,132 rejections through 8 mode switches, with no violation |
| 50,000 pipelined updates of one stream, 400 bytes each, four validators | Python 11,200 to 11,700 a second in three runs; `submit --file` 12,400 |
| The proof of that stream, 191 MB | 3.3 s to read and 2.8 s to verify. `--last` takes 18 ms |
| `many_streams.toml` at a tenth: 5 million streams | p99 175 ms, 3.5 cores, 547 MB resident. Plain records on an empty ledger: 92 ms, 2.7 cores, 352 MB |

A look-up in that last run decoded all 36 states of its page, and now decodes one; that gain is not measured. Cold look-ups still run one by one on the builder's
thread. The next step would be to start them when a batch arrives. `peak_streams.toml` has no result, because its only run filled the disk.

## Reassignment

The plan made the last approval a version of the stream. A governance entry has no outcome, so proofs, imports and the linked history would each
have needed a second kind of version. The approval instead stores a grant in the registry, and an ordinary record of a new writer makes the version.
Until then the stream shows its old writers, who can no longer update it.
The expected version is optional, because a proposal is public: the overruled writer could defeat a required one by appending a record.
