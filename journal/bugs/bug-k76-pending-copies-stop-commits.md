# K76: copies of one id stopped commits

**Found by.** The model-made stress test.

**Symptom.** A flood of requests with one id delayed other members by over 10 s.

**Cause.** The waiters of an id were an unbounded list, which each admission and each skipped request scanned, the
latter on the append thread.

**Fix.** The list holds at most 64 waiters. A further copy is refused with a retry hint, and does not enter the lane. An
index per id would cost every ordinary request an allocation.

**Test.** `pending_copies_of_one_id_are_limited`.

**Cost.** A 65th concurrent submission of one key and id at one validator must retry.
