# K882: an interrupted `subscribe --until` exits with 0

**Found by.** A model-made test on real processes.

**Symptom.** After SIGTERM its output lacks records, and a script cannot tell.

**Cause.** `print_entries` treats every stop signal as a success.

**Fix.** With `--until`, a stop signal gives status 7, and names the position from which to resume. No other command with an end treats a signal as a success.

**Test.** `test_an_interrupted_subscription_with_an_end_fails` in `system_tests/test_command_bugs.py`. It fails without the fix.

**Cost.** None.
