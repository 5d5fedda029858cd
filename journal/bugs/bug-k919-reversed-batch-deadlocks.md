# K919: two updates of a batch waited for each other

**Found by.** A model-made test on real processes.

**Symptom.** `submit_many([update 1 with after = update 0, update 0])` had no outcome until update 1 expired.

**Cause.** Update 0 awaited its predecessor in the batch, whose `after` waited for it.

**Failed attempt.** A flag marked the calls whose `after` might name a later one, and the expected versions decided. Without versions it found only a direct `after`.

**Fix.** The client knows which id each of its calls waits for (`ordering/wait_graph.rs`). An update skips a preceding one from which those edges lead to itself.

**Tests.** `no_update_waits_for_one_whose_after_leads_to_it` submits three updates in every other order, and `mixed_pipelines.rs` shuffles up to six.

**Cost.** An update that waits behind a call with an `after` follows the edges again after 20 ms, doubling to 1 s. A batch whose order contradicts an `after` that another client
has submitted still waits until it expires, like any cycle that a caller states.
