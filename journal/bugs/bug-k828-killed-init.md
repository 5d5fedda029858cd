# K828: a killed `init` cannot be repeated (open)

**Found by.** A model-made test on real processes.

**Symptom.** After a set change, the repetition is refused, and the directory lacks the set changes.

**Cause.** `initialize_validator` stores them after the directory is marked complete.

**Fix.** None was tried yet.

**Test.** `test_a_killed_init_can_be_repeated_after_a_set_change` in `system_tests/test_operator_bugs.py` is the expected failure.
