# K828: a killed `init` cannot be repeated

**Found by.** A model-made test on real processes.

**Symptom.** After a set change, the repetition is refused, and the directory lacks the set changes.

**Cause.** `initialize_validator` stores them after the directory is marked complete.

**Fix.** They are stored before the rename to `version`, and a repetition removes them with the other files.

**Test.** `test_a_killed_init_can_be_repeated_after_a_set_change` in `system_tests/test_operator_bugs.py`, the former expected failure.

**Cost.** None.
