# K825: a live `backup` fails at a set change (open)

**Found by.** A model-made test on real processes.

**Symptom.** `backup`, `audit verify` and `--from` report a missing validator set, with a wrong remedy. A repetition succeeds.

**Cause.** `load_complete_committee` reads `validator-sets.json` before the manifest, and nothing reads it again.

**Fix.** None was tried yet.

**Test.** `test_a_live_verification_survives_a_set_change` in `system_tests/test_operator_bugs.py` is the expected failure.
