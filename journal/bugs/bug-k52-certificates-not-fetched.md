# K52: a rebuild hid damaged certificates

**Found by.** The model-made storage test.

**Symptom.** A validator kept 4 of 374 certificates, reported nothing, and re-read ten times its ledger.

**Cause.** Without a checkpoint, every invalid record counted as a torn write, and got an authentic erasure mark.

**Fix.** Only records after the synced length get one, and the marks of a previous key between certificates up to 16 MiB
apart. The checks report and fetch the others. Records that bf8be8d has already marked stay erased until a key rotation.

**Test.** `certificates_that_are_damaged_before_a_rebuild_are_reported_and_fetched`, which failed with the fix taken
out.

**Cost.** None.
