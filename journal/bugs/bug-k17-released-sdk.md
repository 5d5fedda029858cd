# K17: limits of the 0.1.0 SDKs

**Found by.** A model-made review of the changelog.

**Symptom.** A 0.1.0 SDK times out when it retries an id under a replacement key, and retries a newly invalid trade id until
the request expires.

**Cause.** It accepts only a certificate of its own key, and only a rejection whose cause it finds itself.

**Fix.** Such an SDK opens its stream with neither credit nor `user-agent`. In place of either outcome, a validator answers the other requests
that it has read, and ends that stream with `UNAUTHENTICATED`, the only status that the SDK reports. The message names the position of the
record, or the fault of the trade id. The command of 9913da4 now prints it after 2.6 s.

**Test.** `a_stream_of_the_first_sdk_ends_with_the_outcome_that_it_would_retry` in `crates/node/src/api/tests/authentication.rs`. It fails without the fix.

**Cost.** The error also ends the client's other pending submissions, with an unknown outcome. By its code, a client that keeps receiving other
certificates never counts enough refusals, and retries as before. A stream without credit and without a gRPC library must send `user-agent`.

**What cannot be fixed.** The retry cannot return its certificate. The released SDK requires an entry with its own key and that id, and
recording one would repeat the record, against R2. A validator cannot relabel the recorded entry either: its key is in the
signed envelope, which the certified leaf covers. So only a change of the released SDK can end this, and 0.2.0 has it. `a_retry_under_another_key_gets_a_certificate_that_the_first_sdk_accepts`, in the same file, is expected to fail.
