# The cost per record on a saturated machine without IFMA

**Problem.** [The earlier savings](cost-per-record.md) were measured on Zen 5, and left `peak.toml` at 25 to 26 cores on the idle benchmark machine. That one is a Zen 3, without AVX-512.
**Neither 15 cores nor 450,000 tx/s was reached.**

## Profile and roofline

Four runs of `peak.toml` with 18 s of peak load, at fcb6b2b, in hardware threads. The rooflines are estimates from operation counts, not measurements.

| Thread | Measured | Of that, kernel | Roofline | The difference |
|---|---|---|---|---|
| `verification` | 7.7 to 9.2 | 0.3 | 4.4: 11 verifiers at 10 us | Spare verifiers, and small rounds. Square roots take 2.6, and point additions 2.7 |
| `transport` | 6.0 to 6.2 | 1.9 | 2: one hash, the cipher and three copies | SHA-256 takes 1.05, because each payload is hashed twice; AES-GCM 0.8 |
| `api` | 3.7 to 4.3 | 1.2 | 0.8, with the auditors' 280 MB/s | A flat profile of wake-ups and cache misses |
| `core` | 1.9 to 2.2 | 0.2 | 0.3: the signatures of votes | Flat |
| `ledger-append`, `ledger-flush` | 1.8 to 2.0 | 0.9 | 0.6: one copy into new pages | Cold envelopes, index files |
| `ledger` | 1.1 to 1.3 | 0.05 | 0.35: the tree's hashes | Cache misses |
| `vote-log` | 0.95 | 0.4 | 0.5 | Two checksums |
| `reads` | 0.6 | 0.1 | 0.2 | Not analyzed |

The generator and the auditors take 4.6 to 5.2 more. The rooflines total 9, so 15 would need every stage within 1.6 times its own.
In a machine's first run, copying into new pages and clearing them took 5.4.

In `capacity.toml` the generator took 8.6, verification 8.5, `api` 3.5 and the rest 6.1, with 5.4 idle. `verification_round_signatures` shows that under overload 3.2 of its four
validators verify a signature, where two would suffice, in rounds of 400 to 850. Those counts were not obtained for `peak.toml`.

## Kept

The runs are single ones on a shared Zen 5. *Small capacity* is `capacity.toml` up to 200,000 tx/s on ten hardware threads, which it saturates.

| Change | Gain |
|---|---|
| A stream's consecutive Merkle paths share their upper part, in the validator and in the client | In small capacity, `api` from 1.48 to 1.22 cores. With the next two rows and the larger cache below, goodput from 119,800 to 123,700 |
| The trade index is extended after each 8 MiB, before the cache evicts them | In that pair, `reads` from 0.56 to 0.45 cores. Its threads have a low priority, so they still fall behind on saturated processors |
| The history is recorded per thread | The generator's alone, and within the noise: 3.81 and 3.87 cores |
| Bloom filters are prefetched for 128 requests | Not measured. Behind a backlog, the search of the runs was up to 46% of `ledger` |
| The client's periodic scans skip its backlog | Not measured. They were up to a fifth of the generator |
| The client handles up to 64 certificates for each poll of its submitter | Not measured |
| The lanes' windows total at least 192 MiB | See below |

**The window.** With 8 KB payloads, three of four lanes had no free window at 17,300 to 19,800 tx/s, while four of ten hardware threads were idle. Doubling the quota, and with it the window, gave
15,600 in one run under heavy outside load, in which a validator needed catch-up. So the limit is shown, and the gain is not.
A first version gave each lane 24 / n quotas at any quota. It broke the bound of `fetched_batches_count_against_the_limit_of_their_lane`, so a quota below the default keeps two.
No simulator test fills the wider window with a faulty owner's batches.

## Not kept

`longer-rounds.patch` has the first three, with switches in the environment.

| Design | Result |
|---|---|
| Verification rounds that grow with the pacing interval, to 26 ms and 4,400 signatures | On the Zen 3, 7.5 to 9.0 cores against 8.8 and 9.2, at a lower goodput in the cheaper runs |
| `api` threads that pause for an eighth of that growth | 3.2 and 3.4 cores against 3.8 to 4.0, which `core` and `transport` then took. The best p99 was 892 ms against 883. With both, small capacity fell from 123,700 to 99,500 |
| A cache that grows to 64 MiB for 250 ms | The starved trade index still read the files |
| Signing only the envelopes of a batch | Not built: 0.45 cores by arithmetic, for a new evidence format in three verifiers |
| One write of each record | Not built: at most the vote log's 0.95 cores, and every recovery path would change |

**Wrong guess:** that longer rounds are free on saturated processors. The pacing interval also grows while processors are idle, and the windows then turn each added delay into lower throughput.

The wider lane windows of commit c3cfbd4a were reverted: they showed no gain, and no test bounds their memory under a faulty owner.
