# K128: a JSON Lines row with a null payload refused its file

**Found by.** The model-made client test.

**Symptom.** `"payload": null` was an error, although the manual says that any JSON value is recorded as written.

**Cause.** `Option` reads `null` as a missing key.

**Fix.** It is recorded as `null`. Beside `payload_base64` it is still ignored.

**Test.** `a_null_payload_is_recorded_as_written_unless_the_row_has_base64` in `crates/client/src/record_file/tests.rs`. It fails with this fix reverted.

**Cost.** None.
