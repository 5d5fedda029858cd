# K283: Rust clients committed up to 16 s after a lost quorum had returned

**Found by.** The model-made history test.

**Symptom.** Eleven of 31 validators hung for 60 s. After one resumed, 5 to 11 of 20 waiting commands took over 5 s.

**Cause.** Every running validator refused, so a client kept changing validators and met the hung ones. Each counted as a sign of a slow link. Only a timely
certificate reset that count, and an outage has none, so the timeouts grew eightfold.

**Fix.** A timely refusal that makes the client leave resets the count too, because it also shows that the link has carried the request. The test still failed with that alone: the
running validators were avoided, so a probe drew several hung ones in a row. Its second target is now the last validator that has refused.

**Test.** `hung_validators_do_not_extend_the_timeouts_while_others_refuse_in_time`, which failed before.

**Cost.** On a slow link, such a refusal can shorten timeouts that then have to grow again.
