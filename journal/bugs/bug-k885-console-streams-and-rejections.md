# K885: the console misleads about rejections, streams and encrypted records (open)

**Found by.** A model-made test on real processes.

**Symptom.** A rejection's dialog says only "Proof verified", a stream search does not state the current writers, and a plaintext is shown with the size and hash of its ciphertext.

**Cause.** The console's views predate those features.

**Fix.** None was tried yet.

**Test.** `test_the_dialog_of_a_rejection_has_no_badge_of_success` in `system_tests/test_console.py` is the expected failure.
