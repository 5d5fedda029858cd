# K885: the console misleads about rejections, streams and encrypted records

**Found by.** A model-made test on real processes.

**Symptom.** A rejection's dialog says only "Proof verified", a stream search does not state the current writers, and a plaintext is shown with the size and hash of its ciphertext.

**Cause.** The console's views predate those features.

**Fix.** A rejection has a red badge, and no green one. A stream search states the current version and writers, and its dialogs mark that stream and repeat its current state.
A decrypted record lists the size and hash of both plaintext and ciphertext, and a download without a key is named `ciphertext`. A search for a stream id says that
it needs the name. A new governance entry refreshes the open proposals, which no test covers.

**Test.** In Chromium, in `system_tests/test_console.py`: `test_the_dialog_of_a_rejection_has_no_badge_of_success`, `test_a_stream_search_names_its_writers`,
`test_a_stream_search_shows_a_pending_reassignment` and `test_only_a_console_with_the_key_shows_a_plaintext`. All fail without the fix.

**Cost.** One hash per decrypted row.
