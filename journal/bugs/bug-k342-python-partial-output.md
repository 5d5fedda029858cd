# K342: the Python verifier left a truncated output file

**Found by.** A model-made test.

**Symptom.** On a full disk `verify --payload-output` failed and left an empty file, which a second run refuses to replace.

**Cause.** A failed write did not remove its file.

**Fix.** A failure removes every output file that the run has created.

**Test.** `test_a_failed_write_leaves_no_output_file` in `clients/python/tests/test_vectors.py`, with a file size limit of 0.

**Cost.** None.
