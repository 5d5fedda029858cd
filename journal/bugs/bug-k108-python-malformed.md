# K108: Python retried a trade id that validators refuse

**Found by.** The model-made client test.

**Symptom.** A trade id with a mark of Unicode 15 neither failed nor returned, and the median latency of the client's other
records rose from 8 ms to 1.7 s.

**Cause.** Python 3.11 has Unicode 14, so the SDK found no cause for the rejection, and left one honest validator after
another.

**Fix.** The rule of `bug-k86-rejected-request.md`: only that request goes to other validators, and f + 1 rejections raise
`FormatError`.

**Test.** `test_a_record_that_only_validators_find_malformed_fails_alone` in `clients/python/tests/test_termination.py`,
which failed with bf8be8d.

**Cost.** A validator that falsely calls a request malformed is left one commit later.
