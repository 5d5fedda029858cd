# K981: an append passes an unsent update whose id is recorded with other content

**Found by.** A model-made test of [the fixes of K963 to K971](bug-k963-k971-appends-and-retries.md), on real processes.

**Symptom.** A batch fails before it reaches an update that reuses a recorded id with another payload or stream. An append to that update's stream is recorded, possibly on a rival's version, instead of failing with `PredecessorFailed`.

**Cause.** K970's fix in `ordering/updates.rs` compares only the id.

**Fix.** An append follows no call that it does not name, and is refused behind an unrecorded update with an expected version. A retry counts as recorded only if the hash of its content is equal.

**Test.** `test_an_append_does_not_pass_an_unsent_retry_with_changed_content` in `test_streams.py`, which was the expected failure. It requires that refusal, and `PredecessorFailed` with `after`.

**Cost.** See [the common entry](bug-k971-k981-implicit-order-of-appends.md).
