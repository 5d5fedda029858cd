# K680: another plaintext under a rejected id got the old rejection

Found by a model-made test.

**Symptom.** The retry of a rejected encrypted record got that rejection, and no conflict, if its plaintext or
recipients differed and its length did not. Nothing is recorded either way.

**Cause.** A rejection keeps only the digest and the length of a randomized ciphertext. Two plaintexts of equal length give the same distribution of entries.

**Fix.** The answer claims no more than is known. Every interface says that the id is rejected, that a new attempt needs a new id, and that an encrypted payload was not compared.
Another kind, trade, update or length is still a conflict. The sentence is in every such message, because a certificate does not show whether its payload was encrypted, and a
new error type would break programs that catch the rejection of a retry.

**The fix of release 0.5.0, now deleted.** The low 18 bits of `expires_at` held a marker of 8 bits and 10 bits of a keyed hash of the content. Other content passed k times in 1,024 for a
sender with k keys, an arbitrary expiry could look like a tag ([K950](bug-k950-retry-of-an-untagged-rejection.md)), and each encrypted update expired up to 322 s later.
No payload depended on the tag, so stored ones decrypt as before.

**Not chosen,** all by analysis:

| Carrier of a content hash | Obstacle |
|---|---|
| A new envelope field, or a rejection with a payload | Earlier readers could not parse the ledger |
| The nonce of the name proof | Only the creation of a stream without an owner has one |
| A label in `after` | An update with a predecessor has none |
| A search for a payload digest with the tag | Each bit doubles the encryptions of every update |
| Deterministic encryption | It needs an HPKE of our own, the recipients' keys at the time of the rejection, and still a marker |

**Test.** `test_a_rejected_id_states_that_its_content_was_not_compared` in `system_tests/test_encrypted_refusals.py`.
