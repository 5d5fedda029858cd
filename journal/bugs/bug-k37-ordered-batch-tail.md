# K37: an ordered batch recorded its last records without its first

**Found by.** The model-made client test.

**Symptom.** `submit_many` of 4,200 records raised `ExpiredError`, and recorded the 104 beyond the pending limit. Rust did
the same.

**Cause.** A call joined the order only after it had capacity, and a failure began a new sequence before the caller could
know of it.

**Fix.** A call joins the chain when it begins. A failure lasts until the caller has received it or submits the failed id
again. `submit_many` stops at any failure during the call.

**Test.** In `clients/python/tests/test_ordering.py`: `test_submit_many_records_nothing_after_its_first_failure`, and seeds 6
to 11, which have a pending limit of 3. They failed with bf8be8d.

**Cost.** A caller that has abandoned a record that then fails gets one `PredecessorFailed` for its next record.
