# K904: the timeout of `submit --file` named no refusal

**Found by.** A model-made test on real processes.

**Symptom.** With an exhausted quota it said only "timeout".

**Cause.** The rows went through a second client, and the error read the last failure of the first.

**Fix.** The command has one client.

**Test.** `test_the_timeout_of_a_file_names_an_exhausted_quota` in `system_tests/test_command_bugs.py`, which fails without the fix.

**Cost.** None known.
