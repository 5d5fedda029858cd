# K138: `doctor` and `status` misdiagnosed a cluster of mixed releases

**Found by.** The model-made operations test.

**Symptom.** `doctor` blamed the firewall, and `status` said that nothing commits while commits continued.

**Cause.** `doctor` did not compare versions, and `status` stated one validator's view as a fact about the ledger.

**Fix.** `doctor` names the peer's release if it differs. `status` reports no lost quorum if a quorum of validators each
hear one.

**Test.** `test_status_reports_no_lost_quorum_for_one_isolated_validator`. The message of `doctor` needs a released
binary, and has no test in CI.

**Cost.** None.
