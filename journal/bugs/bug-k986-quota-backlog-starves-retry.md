# K986: requests over their quota starved the retry of a recorded one

**Found by.** A model-made test on real processes. Release 0.4.0 has it too.

**Symptom.** Beside 64 documents that were refused for their member's quota, the retry of a recorded key got 504 from the gateway.

**Cause.** That refusal paused all sending, like one for overload, and each round uploaded the oldest requests again.

**Fix.** Such a request is deferred like one with a missing predecessor ([K852](bug-k852-resends-starve-client.md)). Up to 8 resends test the quota, and a certificate releases the others.

**Test.** `requests_that_exceed_their_quota_do_not_starve_the_retry_of_a_recorded_one` in `flow/tests/rules/waiting_requests.rs`, which takes 7.8 s of simulated time without the fix.

**Cost.** A new request can take a refill before an older one. Unmeasured.
