# K597: a client stalls after all validators restart

**Symptom.** In a model-made test, one client kept 30 calls pending, half of them with stream updates, while all four validators were killed and restarted.
In 6 of 37 runs it then got no outcome until its requests expired. A new client of the same member committed.

**Wrong guesses.** The chains of stream updates, and the submitter's standby and backoff. No request of that test has an `after`.

**Cause.** `get_last_failure` showed it, in 3 of 14 further runs: "a response that does not verify: malformed encoding". After a failover the client looks up each request of
16 KiB or more before it uploads it again. If that had committed, the validator passed the *entry* to the encoder as the submitted request. The encoder omits what the
client already has, and so omitted the stream outcome too. The client took each validator in turn for a faulty one. Look-ups precede uploads, so nothing else was answered.

Any failover with a large update that was recorded or rejected, and not yet answered, had this effect. One validator's crash sufficed.

**Fix.** The reply for an entry with updates always has its outcome.
