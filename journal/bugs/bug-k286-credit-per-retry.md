# K286: a repeated batch made the Python SDK leave every validator

**Found by.** The model-made client test. Release 0.2.0 has it too.

**Symptom.** 10,000 recorded records took 58 to 90 s when a new client submitted them again, and that client's new records waited 30 to 50 s.

**Cause.** A retry with a new signature is queued again for verification. That step has no outcome, but sent the changed credit as a response of its own. The SDK takes 500 of those in 1 s for a flood.

**Fix.** Credit goes only with an outcome, or when admission says that it is due. Released clients gain too.

**Test.** `test_a_repeated_batch_gets_no_separate_credit_for_each_record`, which failed before.

**Cost.** None.
