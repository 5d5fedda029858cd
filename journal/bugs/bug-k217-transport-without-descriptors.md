# K217: a lack of file descriptors during a recovery aborted the process

**Found by.** The model-made operations test.

**Symptom.** SIGABRT, if the limit sufficed for the ledger but not for the transport.

**Cause.** The transport called `expect` on the creation of its runtime. No other `expect` of the validator depends on a
descriptor.

**Fix.** The transport logs the error and retries each second. A refused thread, unlike a descriptor, still ends the
process, because Tokio panics there; the service then restarts it.

**Test.** `a_transport_that_starts_without_file_descriptors_connects_later`, which panics without the fix.

**Cost.** None.
