# K1090: commits stop for 7 s once the index of streams leaves memory

**Found by.** A model-made scale test: 20,000 appends a second to six million streams, with the ledgers evicted from the page cache every second.

**Symptom.** About 1,100 updates a second, a switch to BFT mode with no faulty validator, and no commit for up to 7.5 s.

**Cause.** The builder read one page per update, in series. The requests that arrived during a slow build made the next block larger.

**Fix.** [Parallel look-ups](../parallel-lookups.md), which start when a batch arrives and precede its verification.

**Tests.** `crates/ledger/tests/ledger/lookups.rs` fails every read of the index on the builder's thread. The rate is a benchmark: `lookup_benchmark`.
