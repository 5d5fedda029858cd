# K865: one member's registrations stopped every other's confidential records

Found by a model-made test.

**Symptom.** While a member registered clients, senders timed out with `fewer than f + 1 validators report the same
registry`.

**Cause.** Each member's record holds its registration count, which differed between validators at different heads.

**Fix.** The client clears the counters before it compares views, so it works with earlier validators too. A member can
still change the compared part with its 100 governance keys in all, and 10 encryption keys a day.

**Test.** `test_senders_ignore_registration_counts` in `system_tests/test_encryption_keys.py`.

**Cost.** None.
