# K155: the fix of K77 starved small reads

**Found by.** The model-made test of the fixes to the API's limits.

**Symptom.** With 10 auditors, each of a member's 64 followers got a response every 9 s.

**Cause.** Each member had one read in a first-come queue, so the total was shared by reads: a response of 32 KiB waited
for 1 MiB of every auditor.

**Fix.** The total is shared by bytes, with start-time fair queuing on the settled costs (`reads/fair_share.rs`).

**Test.** `total_is_shared_by_bytes_and_not_by_reads`.

**Cost.** Each waiting group is woken at each read.
