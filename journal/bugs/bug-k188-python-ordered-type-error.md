# K188: ordered records passed one with a payload of the wrong type

**Found by.** The model-made test of the client fixes.

**Symptom.** Of two concurrent ordered calls in Python, the first raised `TypeError` for a `str` payload, and the second
was recorded.

**Cause.** The payload was copied before the call joined the chain.

**Fix.** A payload that cannot be copied fails when it is signed, like any other bad field, and so fails its successors.

**Test.** `test_no_record_passes_one_whose_payload_has_the_wrong_type` in `clients/python/tests/test_ordering.py`.

**Cost.** None.
