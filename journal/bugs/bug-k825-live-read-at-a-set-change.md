# K825: a live `backup` fails at a set change

**Found by.** A model-made test on real processes.

**Symptom.** `backup`, `audit verify` and `--from` report a missing validator set, with a wrong remedy. A repetition succeeds.

**Cause.** `load_complete_committee` reads `validator-sets.json` before the manifest, and nothing reads it again.

**Fix.** Both readers take the heads first, and the sets afterwards. A writer stores a change before the first head of its set, so no retry is needed.

**Test.** `test_a_live_verification_survives_a_set_change` in `system_tests/test_operator_bugs.py`, the former expected failure. It pauses the command after it has opened either file.

**Cost.** None.
