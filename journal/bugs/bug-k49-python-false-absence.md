# K49: Python made no evidence of a signed false absence

**Found by** the model-made client test.

**Symptom.** A validator signed that a recorded request is absent. `get_outcome` returned another validator's certificate, and
nobody was flagged.

**Cause.** The SDK discarded the receipt of an absence.

**Fix.** `Reader.get_outcome` keeps the receipts, and a certificate turns those that it refutes into evidence. The look-up of an
expired request uses it too. A comparison with Rust showed one more gap: a signed head of an unknown validator set was not
submitted. It now is, because validators can judge it. No test covers that lie.

**Test.** `test_a_lie_to_a_new_client_is_flagged_before_and_after_a_clearance` runs four lies against both SDKs. Its case
`absence-python` fails on bf8be8d.

**Cost.** None.
