# K120: `doctor` missed a deleted vote log

**Found by.** The model-made operations test.

**Symptom.** An empty `vote-log/` gave no warning.

**Cause.** Only the directory's existence was tested. Any earlier warning also hid the later ones.

**Fix.** It looks for a log file, and lists every warning.

**Test.** `test_doctor_finds_a_deleted_vote_log_and_an_exposed_next_key`.

**Cost.** None.
