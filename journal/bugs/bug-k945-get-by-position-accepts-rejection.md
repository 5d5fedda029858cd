# K945: `get --position` exited with 0 for a rejection

**Found by.** A model-made review of [L26](bug-l26-verify-accepts-rejection.md)'s fix.

**Symptom.** A script that confirms a counterparty's position with `get` took a rejected payment for a record.

**Cause.** Only a look-up by request id checked the kind of the entry.

**Fix.** Every `get` prints the entry, and exits with 5 for a rejection, as the table of statuses in `docs/cli.md` says.

**Test.** `test_get_by_position_prints_a_rejection_and_fails` in `system_tests/test_rejections.py`, which fails without the fix.

**Cost.** A script that reads every position with `get` must accept status 5.
