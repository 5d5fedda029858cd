# K262: `governance list` and `checkpoint get` timed out at the read budget

**Found by** the model-made client test, beside 24 exports with the same key.

**Cause.** Reads that need a quorum did not report their wait for the budget to `limit_stall` (K224), and registry reads discarded the refusals.

**Fix.** The shared choice of a read's error reports the wait, if f + 1 validators have refused.

**Test.** `only_budget_refusals_of_a_weak_quorum_extend_a_timeout`.

**Cost.** None.
