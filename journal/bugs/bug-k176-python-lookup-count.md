# K176: Python reported recorded requests as expired on one validator's word

**Found by.** The model-made test of the client fixes.

**Symptom.** A faulty validator denied five recorded ids while the others were unreachable. Four calls raised
`ExpiredError`.

**Cause.** The bulk look-up counted equal responses across the retries of a read, so one validator reached f + 1 alone.

**Fix.** It counts distinct validators of the current set. The Rust SDK counts within one attempt, and was not affected.

**Test.** `test_a_retried_lookup_counts_each_validator_once` in `clients/python/tests/test_reads.py`.

**Cost.** None.
