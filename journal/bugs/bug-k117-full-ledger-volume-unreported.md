# K117: a full `ledger/` volume was not reported

**Found by.** The model-made operations test.

**Symptom.** `doctor` and `disk_available_bytes` showed the free space of the data directory alone.

**Cause.** Both assumed one volume.

**Fix.** They measure every state directory and report the worst. The tmpfs check covers them too, and the fsync check
uses the vote log's volume.

**Test.** `test_doctor_checks_every_volume`. The metric shares its measurement.

**Cost.** None.
