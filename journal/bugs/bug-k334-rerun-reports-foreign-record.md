# K334: the results of a rerun named another file's record

**Found by.** The model-made client test. No release has it.

**Symptom.** February had a multi-line row, and a `payload_base64` row equal to one of January. After `--matching-rows new`, the rerun
with `existing` gave that line January's id and position.

**Cause.** A Base64 row reserved the record with its unscoped id, also a foreign one, before the file's own records were considered.

**Fix.** It reserves the file's own record first, also one that a copy with mixed line ends has scoped.

**Test.** `test_a_rerun_reports_the_own_record_of_a_base64_row` in `system_tests/test_input.py`. Both cases failed before.

**Cost.** Two more hashes for each Base64 row of such a file.
