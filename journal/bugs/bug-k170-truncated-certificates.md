# K170: a rebuild hid a truncated `certificates` file

**Found by.** The model-made test of the storage fixes.

**Symptom.** After an upgrade, a validator held 2 of 57 certificates and reported nothing.

**Cause.** Only the checkpoint counted the records, so a rebuild appended the head directly after the cut.

**Fix.** Each sync stores a record, so a file that ends an interval or more before the synced length was cut. The head
then goes after one missing record for each such interval, which the checks report and fetch. The length in `tail-copy`
would not serve, because a key rotation invalidates it.

**Test.** `certificates_that_are_truncated_before_a_rebuild_are_reported_and_fetched`, which failed before the fix.

**Cost.** None.
