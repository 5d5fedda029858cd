# K157: `GetOutcome` bypassed the total read budget

**Found by.** The model-made test of the fixes to the API's limits.

**Symptom.** 100 keys of one member read 900 Mbit/s against a total of 500.

**Cause.** The call counted only against its key, whatever the size of the entry.

**Fix.** The entry's bytes join the member's reply debt. Absences, which prove an expiry, add none.

**Test.** `outcome_reads_of_one_member_count_against_the_total`.

**Cost.** Those bytes count twice against the key's own rate.
