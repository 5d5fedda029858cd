# K973: an `after` far behind a recorded update still stopped a file

**Found by.** A model-made test of [K848](bug-k848-after-unrecorded-row-stops-file.md)'s fix.

**Cause.** A recorded update whose base has failed gets its certificate, and fails its trade. `Admission` took the certificate for the trade's success, and sent a row
whose `after` was then refused. The model's files fit one window, so it missed that.

**Fix.** A trade counts as fallible for good after an update that had an entry, or that completes after any failure.

**Test.** `test_an_after_far_behind_a_recorded_update_with_a_failed_base_fails` in `system_tests/test_row_results.py`, which fails without the fix.

**Cost.** More rows wait for their `after` in a rerun (unmeasured).
