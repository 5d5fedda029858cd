# K233: false alerts during catch-up and an index rebuild

**Found by** the model-made operations test. A restored validator raised `KiravaleEvidenceCommitted`,
`KiravaleModeFlapping` and `KiravaleDamageRecorded` for old events. A rebuild of over 2 minutes raised `KiravaleRecovering`.

**Cause.** The gauges follow the replayed ledger. No metric told a slow recovery from a failing one.

**Fix.** The three rules omit the samples of the phase `starting`. `KiravaleRecovering` is silent while no attempt has failed
(`kiravale_failed_recoveries`) and the process uses processor time, so a hung disk still raises it.

**Test.** The last two cases of `alerts_test.yml` failed with the old rules. `test_failed_recoveries_are_counted_until_one_succeeds`
covers the gauge.

**Cost.** One more metric. The three alerts fire up to 15 s later.
