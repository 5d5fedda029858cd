# K902: a gateway's page counts only payload bytes (open)

**Found by.** A model-made test on real processes.

**Symptom.** After eight rotations, a page of a trade with one-byte records had 24 MB.

**Cause.** `get_trade` sums the payloads, and each certificate repeats every set change.

**Fix.** None was tried yet.

**Test.** `test_the_limit_of_a_page_counts_certificates` in `system_tests/test_gateway_bugs.py` is the expected failure.
