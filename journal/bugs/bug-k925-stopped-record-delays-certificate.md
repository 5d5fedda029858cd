# K925: a stopped record withholds the certificates of others (open)

**Found by.** A model-made test of [K901](bug-l27b-k901-replaced-key-still-used.md)'s fix, which introduced it. That fix stays, because it ends a leak.

**Cause.** After a recipient's removal, `stop_job` passes all unexpired requests to one `ExpiryResolver`, which polls only the first until that expires.

**Fix.** None was tried yet. Looking all stopped ids up at once, and then periodically, should do.

**Test.** `test_a_stopped_record_does_not_delay_another_certificate` is the expected failure.
