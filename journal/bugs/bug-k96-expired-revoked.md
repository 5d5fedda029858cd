# K96: an expired Rust submission never returned if its key was revoked

**Found by.** The model-made client test.

**Symptom.** A client reconnected after its record's lifetime and its key's revocation. `submit` never returned.

**Cause.** Only stream failures counted refusals of the token. An expired request opens no stream, and its look-up discarded
every error.

**Fix.** After a refused token the look-up asks all validators twice, 2 s apart. If a quorum refuses both times, all pending
submissions fail with `Unauthenticated`. Python already ended.

**Test.** `an_expired_request_of_a_revoked_key_ends` in `crates/cli/tests/end_to_end/submission_outcomes.rs`, which times out
without the fix.

**Cost.** None.
