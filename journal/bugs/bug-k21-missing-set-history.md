# K21: a start without `validator-sets.json` cut certified blocks

**Found by.** The model-made governance test.

**Symptom.** After a change of addresses, a start without the file cut the ledger at the seal.

**Cause.** The guard looked for an unknown set hash, which omits addresses. Replay then took the block after the seal
for corruption.

**Fix.** A block that a certificate covers but that cannot be applied refuses the start, whatever the reason. So does a
checkpoint of a later set. The validator then asks its peers, and no longer overwrites the file if they know no change.

**Test.** `start_without_the_history_of_an_address_change_is_refused`, which failed with the fix taken out.

**Cost.** If no validator has the file, none starts until one gets a copy.
