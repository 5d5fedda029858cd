# K95: a busy Python follower never learned new addresses

**Found by.** The model-made governance test.

**Symptom.** After all four validators had moved it delivered nothing and raised nothing.

**Cause.** It ignored the set number in the stream's metadata, and a head's set hash does not cover addresses. The Rust
SDK checks that number in every call.

**Fix.** Each stream checks the number. The followers of both SDKs also run the discovery of K87 after as many failures
as there are validators.

**Test.** `test_a_follower_learns_new_addresses_from_its_stream` in `clients/python/tests/test_reads.py`.

**Cost.** None.
