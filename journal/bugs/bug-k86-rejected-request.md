# K86: one rejected request stopped every submission of a Rust client

**Found by.** The model-made client test.

**Symptom.** A gateway relayed a recorded request again after its author's key was revoked. Neither it nor the next 300
submissions returned.

**Cause.** The SDK took every rejection whose cause it did not find for a lie. It closed the stream and resent everything,
with the rejected request first.

**Fix.** A rejection that honest validators can give takes only that request off the stream, and `rejections.rs` submits it
to others. A malformed or oversized request is final after f + 1 rejections. For an unauthorized author the SDK looks the id
up at a linearizable head and returns its certificate, or the rejection once a quorum has repeated it 2 s apart. If others do
not repeat a rejection, the client leaves the validator and resends all rejected requests.

For callers without an SDK, a validator answers a revoked key's request with its certificate if it is exactly the recorded one.

**Test.** `test_a_relayed_request_of_a_revoked_key_keeps_its_certificate` in `system_tests/test_http.py`, and
`relayed_requests_of_a_revoked_key_end_and_block_no_other` in `crates/cli/tests/end_to_end/submission_outcomes.rs`,
which times out without the fix.

**Cost.** A validator that rejects falsely is left one commit later. A validator looks up each request of an unauthorized author.
