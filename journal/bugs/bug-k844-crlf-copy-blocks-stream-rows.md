# K844: an import with streams cannot be finished from a CRLF copy (open)

**Found by** a model-made test of release 0.4.0.

**Symptom.** Each rerun refuses the rows behind the first recorded stream row whose payload has other line ends.

**Cause.** The command ignores line ends only after the chain has counted the conflict as a failure.

**Fix.** None yet.

**Test.** `test_an_import_with_streams_is_finished_from_a_crlf_copy` in `system_tests/test_row_results.py`. It is an expected failure.
