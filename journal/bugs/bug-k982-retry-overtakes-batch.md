# K982: the single retry of an append overtakes its predecessor in a batch

**Found by.** A model-made test of [the fixes of K963 to K971](bug-k963-k971-appends-and-retries.md), on real processes. Still open.

**Symptom.** Of three appends to one stream, `submit_many([second, third])` times out, because `second` has `after` = `first`. The caller retries `third` and then submits `first`. The stream has third, first, second. This is a remainder of K963.

**Cause.** By reading: in `ordering/admission.rs` the retry has no batch base. `first` awaits the retry, whose `await_cycle` finds that cycle and counts `second` as its successor, so the retry is sent.

**Fix, not tried.** A retry with the content of a pending call shares that call's outcome and index in the stream's order, and sends nothing.

**Test.** `test_a_single_retry_keeps_the_order_of_its_batch` in `test_streams.py`, an expected failure.
