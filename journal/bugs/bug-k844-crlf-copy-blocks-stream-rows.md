# K844: an import with streams cannot be finished from a CRLF copy

**Found by** a model-made test of release 0.4.0.

**Symptom.** Each rerun refuses the rows behind the first recorded stream row whose payload has other line ends.

**Cause.** The command ignores line ends only after the chain has counted the conflict as a failure.

**Fix.** `compare_content` in `crates/client/src/outcome.rs` has the rule for line ends, and a chain applies it before it sees a conflict. The
command's own comparison is deleted, and `start_row_submission` takes `is_text`. [K936](bug-k936-converted-rejected-row.md) covers rejected rows.

**Test.** `test_an_import_with_streams_is_finished_from_a_crlf_copy` in `system_tests/test_row_results.py`. It fails without the fix.
