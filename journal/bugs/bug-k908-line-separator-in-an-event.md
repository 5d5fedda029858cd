# K908: U+2028 or U+0085 in a payload splits an event for some consumers

**Found by.** A model-made test on real processes.

**Symptom.** The line iterator of httpx ends the line there, at each resumption again. The stream conforms to the standard.

**Cause.** `append_event` does not escape those characters.

**Fix.** `write_single_line_json` escapes U+0085, U+2028 and U+2029. `export --format jsonl` had the same fault, and uses it too. `subscribe` already printed ASCII.

**Test.** `test_an_event_has_no_unicode_line_separator` in `system_tests/test_gateway_bugs.py`. It fails without the fix.

**Cost.** One more scan of each string, which is unmeasured.
