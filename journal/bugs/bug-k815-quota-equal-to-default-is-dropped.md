# K815: a quota that equaled the default was dropped

**Found by** a model-made test on real processes.

**Symptom.** A member with an approved quota followed a later cut of the default.

**Cause.** `QuotaSettings::set_quota` took a quota that equals the default as a request to follow the default.

**Fix.** From protocol 5 it stores every member's quota. This is the only rule of G8 that changes the registry, so it asks the registry's active protocol.

**Test.** `from_protocol_5_a_member_keeps_a_quota_that_equals_the_default`.

**Cost.** A member with its own quota cannot return to the default: an action for that would be a new encoding, which clients of 0.4.0 cannot replay.
A quota that protocol 4 dropped must be approved again.
