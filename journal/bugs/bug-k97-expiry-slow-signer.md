# K97: with a slow signer an expired Rust submission never returned

**Found by.** The model-made client test.

**Symptom.** With a signer that takes 1.5 s, an expired submission had no result a minute after the outage.

**Cause.** Each attempt to find a later head was cancelled after the response timeout, with its handshake and its token's
signature.

**Fix.** The timeout starts a call to the next validator, and the earlier calls continue.

**Test.** `an_expiry_is_proven_with_a_signer_slower_than_the_response_timeout` in
`crates/cli/tests/end_to_end/submission_outcomes.rs`, which times out without the fix.

**Cost.** During an outage a client can have one waiting call per validator.
