# K273: a validator's own entries expired while ledger time was ahead

**Found by.** The model-made operations test.

**Symptom.** With ledger time 2 h ahead of the corrected clocks, a repaired edit left no damage record, and a reinstated
validator could not record its Match.

**Cause.** Their lifetime began at the system clock plus `ledger_time_offset_s`, but requests expire by ledger time. K54
had corrected only the interval between records.

**Fix.** `GovernanceSubmitter` dates both kinds of entry by the time that the next block would have. A validator signs
no other request.

**Test.** `test_damage_is_recorded_while_ledger_time_is_ahead_of_all_clocks`, which fails without the fix. The script
and its control pass.

**Cost.** None.
