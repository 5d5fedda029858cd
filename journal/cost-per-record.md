# A validator's cost per record

**Problem.** `peak.toml` should take 15 cores, and `capacity.toml` should reach 450,000 tx/s.

**Method.** Every figure is from `perf` samples or reports of single runs, on a machine whose other hardware threads ran compilers and tests. That up to doubles a cost, so compare
within a row. The *small peak* is `peak.toml` with 10 validators, 800 clients and 16,000 tx/s, on 10 hardware threads.

## Where the time goes

Microseconds per record and validator in `peak.toml`, with the changes below up to the API's threads, and while every validator still verified until it was saturated.
The roofline is an estimate from the bytes hashed and copied, and from the library's cost in its largest batches.

| Thread | Measured | Roofline | The difference |
|---|---|---|---|
| `verification` | 2.5 | 1.0, if 11 of 31 verify | More verifiers, and small rounds |
| `api` | 2.2, or 69 per own request | 0.3: two system calls and TLS records per own request | Wake-ups and cache misses in a flat profile |
| `ledger-append` | 1.1 | 0.3 | Page allocation, wake-ups, cache misses on envelopes |
| `ledger` | 0.7 | 0.25 | Cache misses on envelopes |
| `vote-log` | 0.4 | 0.15 | Wake-ups, and two checksums |

## Kept

| Change | Gain |
|---|---|
| [Packed batches](packed-batches.md) | 8 to 13% of the link and the vote log, by arithmetic |
| [No single verifications, and elastic threads](api-threads.md) | With one thread, 110 to 81 us per own request in the small peak |
| Rounds of up to 1,024 signatures instead of 384, a pause of 12 round durations instead of 4, payloads hashed on receipt | Together, 4.6 to 3.6 us with four validators at 100,000 tx/s. None in the small peak, whose pause is at its limit of 6 ms |
| The cache copies no block for a few skipped retries | `ledger-append` from 1.45 to 1.23 us in the same runs |
| One parity sector for a short group | A third of the vote log's synced bytes at a low load, by arithmetic |
| [Intervals of request ids](bugs/bug-k367-far-future-request-id.md); one lock per certificate; index keys computed outside the lock; a lasting write-back thread; 3 MiB in transit to the core; up to 10 verification threads | Not measured alone |

## Not kept: our own AVX-512 verifier

In the small peak a round has 110 signatures, and commonware takes 11 us for each, twice its time in a microbenchmark. Below 384 terms it builds 41 KB of tables per eight
terms, so we suspected cache misses. `own-ifma-verifier.patch` evaluates the same equation with 11 KB at a time, if `KV_OWN` is set. Microseconds per signature:

| Signatures, keys | commonware | Own | With evicted caches: commonware | Own |
|---|---|---|---|---|
| 8, 8 | 8.4 | 8.7 | 17.2 | 14.5 |
| 21, 21 | 6.2 | 4.9 | 15.3 | 9.0 |
| 90, 60 | 5.8 | 4.0 | 7.5 | 4.0 |
| 240, 200 | 4.9 | 3.7 | 5.1 | 3.8 |
| 1,024, 256 | 2.8 | 2.8 | 4.0 | 3.9 |
| The small peak, two runs each | 11.2, 10.7 | 5.7, 6.2 | | |

**Wrong guess:** that this would save 2 to 5 cores in `peak.toml`. Its rounds are larger, and verification went from 3.2 to 2.8 cores. The project takes its curve arithmetic from
libraries and has no unsafe code, so it was rejected. The patch was only run on valid signatures.

Cutting a round into calls of 32 signatures, whose tables fit the second-level cache, gained nothing: 1.02 times the generator's samples, against 1.03.

## What limits `capacity.toml`

It was not measured on an idle machine after these changes. One run on the busy one reached 193,000 tx/s and ended at 145,000, with no validator thread above 30% of a processor.

| Limit | Evidence |
|---|---|
| Total processor time | At 100,000 tx/s a request takes 53 us on four validators and 29 in the generator. That makes 37 hardware threads at 450,000 |
| The generator under a backlog | It then takes half of all samples, at 67 us per certified request |
| A lane's window of two quotas, 16 MiB (L5) | With payloads of 10 KB the busiest lane had no free window in most samples, at a granted rate of 60 to 160 MB/s and a total goodput of 175 MB/s. 450,000 tx/s need 80 MB/s on each lane, so every batch must commit within 200 ms |
| The ledger's cache of 16 MiB | It holds 50 ms at that rate. A later reply reads its entry from the file, and verifies its proof |

Each record is still written twice. The vote log takes 3% of the processor time, so only disks would gain from a single copy.
