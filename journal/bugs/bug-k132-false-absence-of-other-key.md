# K132: a false absence was not flagged if another key of the member had recorded the id

**Found by** the model-made client test.

**Symptom.** A validator denied a record to a replacement key, and was never convicted. The reader still got the right
answer.

**Cause.** A look-up covers all client keys of a member, but the receipt of an absence states only that the queried key has
no such record.

**Fix.** Both SDKs ask the validator again under the key that signed the record, and a second denial is evidence.

This is a partial fix. A validator that answers the second query truthfully is not flagged. Judging the first receipt by
member would convict honest validators: release 0.1.0 signed the same bytes with the meaning per key, and anyone may have
kept such a receipt. A full fix needs a second receipt format that readers negotiate, and evidence with two member proofs.
The absence of a governance entry is not evidence either.

**Test.** `test_a_false_absence_of_the_record_of_another_key_is_flagged`, for both SDKs. It fails on bf8be8d.
`test_a_denial_only_under_another_key_becomes_evidence` covers [the later fix](../evidence-by-member-and-replica.md).

**Cost.** One more look-up after such a lie.

**A withheld member proof.** A validator that withheld the proof of the reader's key got a query by key, whose denial is true, and so no evidence. `Reader::resolve_member` now
gets that proof from any validator before the look-up, so every query names the member. The liar can then answer truly, sign a refutable denial, or stay silent.
That a key has no member counts only after a linearizable read, because f validators that lag behind its registration would confirm the liar. With `allow_stale` they still can.
A key without a member so costs a quorum and f + 1 more small calls per look-up, unless it is in the genesis file.

`test_a_denial_by_a_validator_that_withholds_the_readers_member_is_evidence` in `clients/python/tests/test_evidence.py` fails without that fix. It replaces an expected failure of the
same name, whose honest validators sent nothing, not even the proof, until the liar had a look-up by key. Such a denial cannot be evidence without framing honest validators.

**No fix exists with `allow_stale`.** Such a read must end with the answers of any f + 1 validators, at any head. Let f honest validators lag behind the registration of the queried key. Each says that the key has
no member, and signs that it has no record, which is true at its head. The liar sends the same messages with the same head. An honest validator with that lag would send exactly those bytes, so any rule that flags the
liar flags it too. The liar can answer every later query truthfully. To wait for a further validator is the linearizable read, which `allow_stale` declines.
The case of that test with both `has_lagging_validator` and `allow_stale` is the expected failure.
