# K908: U+2028 or U+0085 in a payload splits an event for some consumers (open)

**Found by.** A model-made test on real processes.

**Symptom.** The line iterator of httpx ends the line there, at each resumption again. The stream conforms to the standard.

**Cause.** `append_event` does not escape those characters.

**Fix.** None was tried yet.

**Test.** `test_an_event_has_no_unicode_line_separator` in `system_tests/test_gateway_bugs.py` is the expected failure.
