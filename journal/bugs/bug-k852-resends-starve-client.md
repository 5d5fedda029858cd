# K852: resends of waiting records starve the whole client (open)

**Found by** a model-made test of release 0.4.0.

**Symptom.** Beside 40 documents whose `after` is missing, on a slow uplink, an independent record gets no timely outcome.

**Cause.** Each waiting record is resent after at most 1.2 s, and the oldest request is uploaded first.

**Fix.** None yet.

**Test.** `resends_of_waiting_requests_do_not_starve_an_independent_one` in `crates/flow/tests/rules/waiting_requests.rs`. It is an expected failure.
