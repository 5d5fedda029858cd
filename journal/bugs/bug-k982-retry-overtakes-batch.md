# K982: the single retry of an append overtakes its predecessor in a batch

**Found by.** A model-made test of [the fixes of K963 to K971](bug-k963-k971-appends-and-retries.md), on real processes.

**Symptom.** Of three appends to one stream, `submit_many([second, third])` times out, because `second` has `after` = `first`. The caller retries `third` and then submits `first`. The stream has third, first, second. This is a remainder of K963.

**Cause.** By reading: in `ordering/admission.rs` the retry has no batch base. `first` awaits the retry, whose `await_cycle` finds that cycle and counts `second` as its successor, so the retry is sent.

**Decision.** These calls are also those of K838, in which the caller gives up a mistaken `after` and must not wait for it. No client can tell the two apart, so the rule decides: a retry follows only what
it states itself. A repeated batch keeps its order, and the single retry of `third` is recorded at once. Before, that depended on a race of two searches for a cycle.

**Not chosen.** A retry inherits the predecessors of its pending first call. Its outcome would depend on whether that call's failure had arrived, and on whether the batch had reached it.

**Test.** `a_repeated_batch_keeps_its_order_while_its_first_calls_wait` in `pipelines.rs`. The expected failure, which required the inherited order, is deleted.

**Cost.** See [the common entry](bug-k971-k981-implicit-order-of-appends.md).
