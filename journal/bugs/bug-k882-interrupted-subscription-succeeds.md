# K882: an interrupted `subscribe --until` exits with 0 (open)

**Found by.** A model-made test on real processes.

**Symptom.** After SIGTERM its output lacks records, and a script cannot tell.

**Cause.** `print_entries` treats every stop signal as a success.

**Fix.** None was tried yet.

**Test.** `test_an_interrupted_subscription_with_an_end_fails` in `system_tests/test_command_bugs.py` is the expected failure.
