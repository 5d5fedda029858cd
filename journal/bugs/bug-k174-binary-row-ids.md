# K174: two binary rows had one id

**Found by.** The model-made test of the client fixes.

**Symptom.** The Base64 payloads 08 0A and 08 0D counted as one row. An extended file recorded the first twice and the
second never, with exit status 0.

**Cause.** The fix of K36 converted the line ends of every payload that is valid UTF-8.

**Fix.** `payload_base64` is hashed and compared unchanged. The field decides, not the content, because a binary message
can consist of printable bytes.

**Test.** `test_base64_payloads_are_compared_byte_for_byte` in `system_tests/test_input.py`.

**Cost.** None.
