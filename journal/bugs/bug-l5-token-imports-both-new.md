# L5: concurrent imports with a PKCS#11 key both reported a row as new

**Found by** a model-made test of release 0.4.0.

**Symptom.** The counts of new rows added up to more than the file has. Each row was recorded once.

**Cause.** A token's signatures are deterministic, and runs that signed in one millisecond had equal envelopes.

**Fix.** With a token, each `expires_at` of a run has that run's random value modulo 2^20 (`Signer::choose_expiry`). Two runs can have equal
envelopes only if they draw the same value, once in a million pairs.

**Not chosen.** A random label: the opening record and a row with an `after` have no free one. A random offset: the runs' clocks differ by
another amount for each row, so a large file would collide far more often.

**What remains.** Two runs that share no state, and sign the same bytes, send the same request and get the same certificate, so neither can know which copy was recorded. Only random bits in the envelope prevent that, and with b bits
two runs collide once in 2^b pairs. A row with an `after` has only `expires_at` for them, where each further bit doubles its lifetime.

**Test.** `test_a_row_is_new_in_one_of_two_runs_with_a_token_and_equal_clocks` in `system_tests/test_row_results.py`, which freezes the clock. Its case with equal random values is the expected failure.

**Cost.** A row that a token signs expires up to 18 minutes later.
