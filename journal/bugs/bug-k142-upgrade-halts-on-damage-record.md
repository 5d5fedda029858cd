# K142: a damage record in flight at the upgrade from 0.1.0 halted the ledger

**Found by.** The model-made operations test.

**Symptom.** As in [K141](bug-k141-upgrade-halts-on-label.md), after the first upgraded validator had reported damage.

**Cause.** 0.1.0 skipped the entry as malformed, and the rebuild under its rules recorded it.

**Fix.** Those rules skip it.

**Test.** `a_voted_block_that_skips_a_label_or_a_damage_record_is_rebuilt`, which failed before the fixes.

**Cost.** None.
