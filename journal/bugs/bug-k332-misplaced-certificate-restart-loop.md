# K332: a certificate that was out of order caused a restart loop

**Found by.** The model-made history test.

**Symptom.** With a set change after that record, the validator reopened its ledger 16 times a second and never voted.

**Cause.** Recovery blamed the intact blocks, and the instance was replaced before a check repaired the record.

**Fix.** The replay skips a certificate that is not above its predecessors. The checks report and replace the record.

**Test.** `recovery_passes_a_certificate_that_is_out_of_order`.

**Cost.** None.
