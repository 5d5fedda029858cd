# K996: an append with an unrelated `after` was recorded on a rival's version

**Found by.** A model-made test of [the deletion of the order of appends](bug-k971-k981-implicit-order-of-appends.md), on real processes. It is a regression of that change.

**Symptom.** A creation was rejected. The concurrent append, whose `after` named a document, was recorded.

**Cause.** Any `after` exempted an append from the refusal, and the oracle of `mixed_pipelines.rs` had the same mistake.

**Fix.** As for an expected version, `after` is a statement only about the streams that its record updates.

**Test.** `an_after_admits_an_append_behind_a_failure_only_if_it_updates_that_stream` in `pipelines.rs`, and that oracle.

**Cost.** Behind a pending or failed update, such an append looks its `after` up before it is sent. Unmeasured.
