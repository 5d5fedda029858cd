# K920 (open): `after` ignores the content of an update that its batch never sent

**Found by.** A model-made test on real processes. Release 0.4.0 fails too.

**Symptom.** A repeated `submit_many` of the Python SDK raises before it reaches a changed update. A later call names that id as `after`, and is recorded on the old content.

**Cause.** `QueuedRecords::drop` (`python/src/call_queue.rs`) reports unsent ids through `fail_record`, which does nothing outside ordered mode. The client so never learns of those
updates, and they do not count as [preceding calls](bug-k915-k916-k917-unstated-stream-updates.md) either.

In ordered mode `fail_record` lists only the id, so a skip of it resets no stream, and the next update can apply to a rival's version. That case has no test.

**Fix.** None was attempted. The client needs a call that registers an unsent update, and compares its content with the ledger before it admits a successor.

**Test.** The expected failure `test_after_covers_the_content_of_an_update_that_its_batch_did_not_send`.
