# K600: twelve waiting records delayed a failover by 11 s

**Found by** a model-made test of release 0.4.0.

**Symptom.** At a censoring validator, an independent record took 12.6 s instead of 1.9 s.

**Cause.** `select_hedge` spent one hedge on each older record whose predecessor is missing, and those hedges grew rare for all requests.

**Fix.** A request without `after` is hedged first, and on its own schedule. If a hedge shows that a request on which the suspect is silent lacks its predecessor, the next one is hedged at once, at the same validator.

**Test.** `waiting_requests_do_not_delay_a_failover` in `crates/flow/tests/rules/waiting_requests.rs`.

**Cost.** At a silent validator, each waiting record is uploaded once more, one at a time.
