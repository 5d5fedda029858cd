# K219: a file that was rewritten during its submission had a truncated row recorded

**Found by.** The model-made client test.

**Symptom.** A job wrote a CSV file with request ids again in place. One row was recorded with a prefix of its payload, and every rerun
failed with a conflict. bf8be8d has it too.

**Cause.** The file is read again for signing, and only each row's id was compared with the checked row. An explicit id covers no content.

**Fix.** The check keeps a keyed hash of each row's id, kind, trade id and payload, which is compared before the row is signed.

**Test.** `test_a_row_that_changes_after_the_check_is_not_recorded` in `clients/python/tests/test_changing_file.py`.

**Cost.** 8 bytes of memory per row. A CSV file that is cut inside its last payload during both passes is valid, and cannot be detected.
