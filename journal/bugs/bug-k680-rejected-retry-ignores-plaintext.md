# K680: another plaintext under a rejected id got the old rejection

Found by a model-made test.

**Symptom.** The retry of a rejected encrypted record got that rejection, and no conflict, if its plaintext or
recipients differed and its length did not. Nothing is recorded either way.

**Cause.** A rejection keeps only the digest and the length of a randomized ciphertext.

**Fix.** The low 18 bits of an encrypted update's `expires_at` are a tag: a public marker of 8 bits, and 10 bits of a keyed hash of the plaintext and the
names. It works on both protocols, with every signer, and after a recipient's key is replaced.

**What remains.** Another content passes once in 1,024 cases. A rejection from release 0.4.0, or from a client with a lifetime below 5 minutes, is still compared by its
length ([K950](bug-k950-retry-of-an-untagged-rejection.md)). Each further bit would double the delay of the expiry.

**No exact fix exists for a rejection from 0.4.0.** The ledger holds the SHA-256 and the length of a ciphertext whose keys were random and are kept nowhere. Two plaintexts of equal length give the same distribution of
entries, so no retry can tell which one was sent.

**For a new request,** the digest says as little, so only the b bits that a sender can choose in every envelope can carry the content, and one in 2^b other contents shares them. Without a new field, b is 18, of which 8 mark the tag.
Both answers say that the id is rejected for good and that nothing is recorded, so that did not justify a format that 0.4.0 cannot read.

**Not chosen,** all by analysis:

| Carrier | Obstacle |
|---|---|
| A new envelope field, or a rejection with a payload | Readers of 0.4.0 could not parse the ledger |
| The nonce of the name proof | Only the creation of a stream without an owner has one |
| A label in `after` | An update with a predecessor has none |
| A search for a payload digest with the tag | Each bit doubles the encryptions of every update |
| Deterministic encryption | It needs an HPKE of our own, the recipients' keys at the time of the rejection, and still a marker |

**Test.** `test_another_plaintext_under_a_rejected_id_is_a_conflict` in `system_tests/test_encryption_keys.py`, which fails without the fix, and the seeded
`a_tag_never_excludes_its_content_and_excludes_nearly_all_other`. For a rejection from release 0.4.0,
`test_another_plaintext_under_an_untagged_rejection_is_a_conflict` in `system_tests/test_released_bugs.py` is an expected failure. So is `a_tag_excludes_every_other_content`.

**Cost.** An encrypted stream update expires up to 322 s later, and its plaintext is hashed once more (unmeasured).
