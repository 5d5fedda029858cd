# K680 (open): another plaintext under a rejected id gets the old rejection

Found by a model-made test.

**Symptom.** The retry of a rejected encrypted record gets that rejection, and no conflict, if its plaintext or
recipients differ and its length does not. Nothing is recorded either way.

**Cause.** A rejection keeps only the digest and the length of a randomized ciphertext.

**Fix.** None. No attempt was built.

**Test.** `test_another_plaintext_under_a_rejected_id_is_a_conflict` in `system_tests/test_encryption_keys.py` is an
expected failure.

**Not chosen.** Deterministic encryption needs HPKE with a chosen ephemeral key, which the library does not offer, and
would turn a true retry into a conflict after a key replacement and for each existing rejection. A keyed commitment in
the envelope needs a new request format.
