# K940: a cancelled pipeline held all of `max_pending_requests`

**Found by.** A model-made test on real processes.

**Symptom.** A timeout cancelled 9,000 updates of one stream. Their retry, and every other record of that client, then waited for five minutes.

**Cause.** The task of a cancelled update kept its permit, and waited for a predecessor that was never sent.

**Fix.** A call that is dropped before it is queued ends its task. Records that wait also take at most three quarters of the permits ([K852](bug-k852-resends-starve-client.md)).

**Test.** `the_retry_of_a_cancelled_pipeline_is_recorded`.

**Cost.** None is known.
