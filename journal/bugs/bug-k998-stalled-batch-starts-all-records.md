# K998: a stalled Python batch queued all its records ahead of other calls

**Found by.** A model-made test of [the deletion of the order of appends](bug-k971-k981-implicit-order-of-appends.md), on real processes. It is a regression of that change.

**Symptom.** After a pause of 3 s, an independent call waited 10 to 16 s behind a batch of 80,000 records with one `after`, and the client grew by 500 MB.

**Cause.** The fix of K966 took every delay of 1 s for a missing predecessor, and lifted the limit of 64 for good.

**Fix.** A batch exceeds that limit only while its first record is stalled and the waiting share is full. It then starts records only as the client has room, or one per 10 ms.

**Test.** `test_a_stalled_batch_with_an_after_does_not_queue_all_its_records` in `test_streams.py`, which fails without the fix.

**Cost.** Each record of a batch takes 1.5 kB more than before that deletion, from the start of the call. In a stalled batch, each record that waits for a predecessor takes about 6 kB.
