# K187: a row without any payload was recorded as `null`

**Found by.** The model-made test of the client fixes.

**Symptom.** A JSON row with `"payload": null, "payload_base64": null` was read as the text `null`. The test found it in
the code.

**Cause.** A `null` for `payload_base64` counted as a missing key.

**Fix.** The key counts as present, so the row is refused for having no payload.

**Test.** `a_null_payload_is_recorded_as_written_unless_the_row_has_base64` in `crates/client/src/record_file/tests.rs`. It fails with this fix reverted.

**Cost.** None.
