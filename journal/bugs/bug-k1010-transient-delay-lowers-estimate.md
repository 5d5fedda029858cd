# K1010: a temporary delay throttled a validator after it had ended

**Found by.** A model-made test of K620's fixes. It is a regression of b0f21c90.

**Symptom.** A validator's outgoing delay rose by 120 ms for 2 to 4 s. 10 s later its uplink's estimate was still 25 to 31% of the rate.

**Cause.** That commit measured a standing delay although the link had recently delivered more. If the delay then ended by itself, that confirmed the measurement.

**Fix.** We reverted it. A standing delay at a rate far below the recent one counts as normal again, and leaves the estimate.

**Test.** `standing_delay_at_a_low_rate_does_not_lower_the_estimate` replaces that commit's test, which required the lower estimate for the same signals.

**Cost.** If a link does slow down, and send windows stop its queue within 300 ms, the estimate stays too high. The lane backlog then limits the load, as over TCP.
