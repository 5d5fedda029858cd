# K919: two updates of a batch waited for each other

**Found by.** A model-made test on real processes.

**Symptom.** `submit_many([update 1 with after = update 0, update 0])` had no outcome until update 1 expired.

**Cause.** Update 0 counted as a competitor of update 1, and so awaited its outcome.

**Fix.** A batch's last update of a stream is no predecessor of a record that it may wait for: it depends on an `after` that names no earlier update, and it expects a higher version or names that record.
It stays the last one, so later updates still build on it. If the updates have no expected versions, only an `after` that names the record directly is detected.

**Test.** `no_update_waits_for_one_whose_after_leads_to_it` submits three updates in every other order.

**Cost.** An update with a lower version that follows such an update needs a statement of its own.
