# K150: a record that another system recorded meanwhile broke the order

**Found by.** The model-made client test.

**Symptom.** During a restart of the gateway, another system recorded an urgent row of the file, after its look-up. A
shipment then preceded its letter of credit, with exit status 0.

**Cause.** `after` holds one id, and any request with that id satisfies it. A first fix kept two records in flight, but trusted a
look-up once 16 waited, so the race remained for a backlog.

**Fix.** A block rule. `after` may be a *link*, a hash of the predecessor's id and `after`, and so of the whole chain. The
predecessor's id travels beside the request as an unsigned hint, which no entry keeps. If a certificate shows another copy of a
predecessor, its successors can never commit. The client then looks the pending ids up once, and signs the unrecorded ones again.
The wait for certificates is gone.

| Option | Why not, or why |
|---|---|
| Two records in flight, always | 7 records per second at 300 ms per commit |
| A longer envelope | Released verifiers could not parse the certificates |
| A chain tag in `expires_at` | A lifetime of seconds has room for about 10 bits |
| A hash in `after`, and an index of hashes | It doubles the request index |
| **A hash in `after`, and a hint** | Entries and certificates keep their format, and released checkers see a label |

**Test.** `crates/ledger/tests/ledger/links.rs`. In `clients/python/tests/test_ordering.py`,
`test_a_backlog_keeps_its_order_if_another_client_records_one_of_its_ids` replaces the expected failure of that name, which could pass
only by a timeout. The seeded sequences have 12 further seeds with a competing submitter. Their check of adjacent records is replaced by
a stricter one: every earlier record is in an earlier block, or required by the chain of `after` fields.

**Cost.** 17 bytes per linked request in transit. The request index holds 8 more bytes per entry (K237).
A recorded id in a backlog costs a look-up and further signatures. Validators before 0.3.0 reject a hint as malformed. The hash has
64 bits, because 24 of a label's 88 mark the link. So one in 2^24 files of the 0.2.0 command has a label that is taken for a link, and
its rows expire. That command cannot tell that linked rows are its file's own, and refuses to resume without `--matching-rows existing`.

50,000 rows of one trade took 3.2 s on four validators, 4.8 s while the 0.2.0 command recorded every seventh id in reverse, and 10 s as
three concurrent runs. These are single runs of a test build on a busy machine. The 0.2.0 `verify` accepted a certificate with a link.
