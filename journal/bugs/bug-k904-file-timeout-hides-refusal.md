# K904: the timeout of `submit --file` names no refusal (open)

**Found by.** A model-made test on real processes.

**Symptom.** With an exhausted quota it says only "timeout".

**Cause.** The rows go through a second client, and the error reads the last failure of the first.

**Fix.** None was tried yet.

**Test.** `test_the_timeout_of_a_file_names_an_exhausted_quota` in `system_tests/test_command_bugs.py` is the expected failure.
