# K851: a member with a comma in its name cannot be made a writer

**Found by** a model-made test of release 0.4.0.

**Symptom.** `--writers 'Citibank, N.A.'` fails, and no quoting helps.

**Cause.** `Writers::from_str` splits at each comma.

**Fix.** `Writers::from_str` also accepts a JSON array, so `submit`, `sign`, `reassign-stream` and CSV cells do.

**Test.** `test_a_member_with_a_comma_in_its_name_can_be_a_writer` in `system_tests/test_writer_names.py`. It fails without the fix.
