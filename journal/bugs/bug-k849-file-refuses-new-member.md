# K849: a file cannot name a new member until another command has run

**Found by** a model-made test of release 0.4.0.

**Symptom.** `submit --file` says that a writer who is an active member is not a member.

**Cause.** `check_rows` uses the stored validator sets before any network call.

**Fix.** After an unknown owner or writer, `check_file` fetches the latest head, and checks the rows again.

**Test.** `test_a_file_names_a_member_that_its_host_does_not_know_yet` in `system_tests/test_row_results.py`. It fails without the fix.
