# K980: a Python update waits for an unrelated batch

**Found by.** A model-made test of [the fixes of K963 to K971](bug-k963-k971-appends-and-retries.md), on real processes.

**Symptom.** With default settings, a batch of over 3,135 updates waits for its `after`. An append that is concurrent with a small batch of another stream times out, as does each later append to that stream. This is a remainder of K966.

**Cause.** In `call_queue.rs`, `leave_queue` wakes a call that shares a key with any slot only when its slot is the first of the whole queue.

**Fix.** An unordered Python client has no queue. It adds all records of a call to the client at once (`SubmissionBatch::add_record`), and an update waits only for the call that its `after` names.

**Test.** `test_an_append_does_not_await_an_unrelated_batch` in `test_streams.py`, which was the expected failure. Its append now names its predecessor.

**Cost.** See [the common entry](bug-k971-k981-implicit-order-of-appends.md).
