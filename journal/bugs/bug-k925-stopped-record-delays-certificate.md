# K925: a stopped record withheld the certificates of others

**Found by.** A model-made test of [K901](bug-l27b-k901-replaced-key-still-used.md)'s fix, which introduced it.

**Cause.** After a recipient's removal, `stop_job` passed all unexpired requests to one `ExpiryResolver`, which polls only the first until that expires.

**Fix.** `watch_record` looks up each stopped id every second, in shared bulk calls, and passes a request to the resolver only once it has expired. It also resumes
the record if its recipients have keys again.

**Test.** `test_a_stopped_record_does_not_delay_another_certificate`, which was the expected failure.

**Cost.** While a client has stopped records, it reads a head and looks them up once a second.
