# K600: twelve waiting records delay a failover by 11 s (open)

**Found by** a model-made test of release 0.4.0.

**Symptom.** At a censoring validator, an independent record takes 12.6 s instead of 1.9 s.

**Cause.** `select_hedge` spends one hedge on each older record whose predecessor is missing.

**Fix.** None yet.

**Test.** `waiting_requests_do_not_delay_a_failover` in `crates/flow/tests/rules/waiting_requests.rs`. It is an expected failure.
