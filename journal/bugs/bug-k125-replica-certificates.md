# K125: a replica needed 3.5 times the disk of a validator

**Found by.** The model-made operations test.

**Symptom.** At 9.5 records/s its ledger grew by about 3,300 bytes per record.

**Cause.** It synced after each import, and each sync appends a certificate of 4,449 bytes.

**Fix.** That sync protects votes, so a follower omits it. It still syncs at each checkpoint, set change, stop and
start. The same run now takes 947 bytes per record.

**Test.** `replica_stores_no_certificate_for_each_small_import`, which failed with the fix taken out.

**Cost.** After a power loss, a follower fetches its last blocks again.
