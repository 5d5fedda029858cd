# K1002: the late conflict of a superseded call failed later updates

**Found by.** A model-made test of [the deletion of the order of appends](bug-k971-k981-implicit-order-of-appends.md), on real processes. It is a regression of that change.

**Symptom.** A draft waited, and its correction was recorded under the same id. Once the draft had its conflict, each update with that `after` failed.

**Cause.** A recorded result kept no call number, so the older call's result counted as the last.

**Fix.** A call stores no result once a later valid call with its id has one.

**Test.** `the_late_conflict_of_a_superseded_call_fails_no_update` in `pipelines.rs`.

**Cost.** None.
