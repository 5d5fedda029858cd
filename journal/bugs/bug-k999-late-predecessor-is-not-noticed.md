# K999: a record stopped looking for its predecessor after one lifetime

**Found by.** A model-made test of [the deletion of the order of appends](bug-k971-k981-implicit-order-of-appends.md), on real processes.

**Symptom.** While the waiting share stayed full, a record whose `after` was recorded late had no outcome until all before it had expired.

**Cause.** After one lifetime it waited only for that share, so as not to take a reserved permit ([K979](bug-k979-retries-take-reserved-permits.md)).

**Fix.** It keeps looking.

**Test.** The end of `records_that_wait_for_longer_than_their_lifetime_leave_capacity_for_their_predecessor` in `pipelines.rs`.

**Cost.** Two ids in a look-up each second.
