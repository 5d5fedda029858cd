# K540: clients wait up to 20 s after the quorum has returned (open)

**Found by** a model-made test of release 0.4.0.

**Symptom.** After a long outage, a client whose own validator stays cut off is late to find the others.

**Cause.** `Router::choose_validator` opens a new connection only every 8 s, and may choose the same validator again.

**Fix.** None yet.

**Test.** `a_client_finds_the_quorum_within_5_s_after_a_long_outage` in `crates/flow/tests/rules/waiting_requests.rs`. It is an expected failure.
