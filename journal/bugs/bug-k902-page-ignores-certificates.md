# K902: a gateway's page counts only payload bytes

**Found by.** A model-made test on real processes.

**Symptom.** After eight rotations, a page of a trade with one-byte records had 24 MB.

**Cause.** `get_trade` sums the payloads, and each certificate repeats every set change.

**Fix.** A page counts the encoded bytes of its records, and can end within one of the SDK's pages. Pages of streams had no limit of bytes, and share it now.

**Test.** `test_the_limit_of_a_page_counts_certificates` and `test_the_limit_of_a_page_of_a_stream_counts_escape_sequences` in `system_tests/test_gateway_bugs.py`. Both fail without the fix.

**Cost.** More pages, each of which can discard the rest of one page of the SDK. It is unmeasured.
