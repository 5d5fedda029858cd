# K920: the client never learned of an update that its batch did not send

**Found by.** A model-made test on real processes. Release 0.4.0 fails too.

**Symptoms.** A repeated `submit_many` of the Python SDK raised before it reached a changed update. A later call named that id as `after`, and was recorded on the old content.
After an ordered client had skipped such an update, the next one could apply to a rival's version.

**Cause.** `QueuedRecords` reported only the ids of unsent records, and only in ordered mode. A call that was cancelled or failed to sign also lost its content.

**Fix.** `SubmissionBatch::fail_record` takes the record, as a call that is cancelled at once. Of every call that is not recorded, the client keeps the content with a digest for its
payload, and the ids that it builds on. A successor compares those with the ledger once its `after` is recorded. In ordered mode, a skip resets the streams of the record, or all if it could not be built.

**Tests.** `test_after_covers_the_content_of_an_update_that_its_batch_did_not_send`, `test_a_skipped_update_that_was_never_sent_is_no_source_of_a_version`,
`after_covers_the_content_of_a_cancelled_call_and_of_its_predecessor` and `an_ordered_update_is_no_source_of_a_version_once_it_has_left_the_order`.

**Cost.** A few hundred bytes for each of up to 131,072 such calls; not measured.
