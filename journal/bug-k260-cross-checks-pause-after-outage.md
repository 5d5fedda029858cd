# K260: `audit follow` made no cross-check for minutes after an outage

**Found by** the model-made client test. After an outage of 85 s, a liar was found 82 s late. It is a regression of the fix of K251.

**Cause.** The pacing took the timeouts of an outage for a slow link.

**Fix.** A round that receives no byte leaves the pacing unchanged. An outage that leaves a minority of the validators reachable still extends the interval.

**Test.** `timeouts_extend_the_interval_on_a_slow_link_but_not_in_an_outage`.

**Cost.** None.
