# K196: a starting validator rejected valid records

**Found by.** The model-made history check.

**Symptom.** During its download, a rebuilt validator answered UNAUTHORIZED, with no retry hint, to records that it
committed later.

**Cause.** Admission judged keys by the old registry before it tested the phase.

**Fix.** A starting validator refuses every well-formed request as NOT_READY. A token of a key that it does not know yet
is still UNAUTHENTICATED, as documented.

**Test.** `starting_validator_rejects_no_request_of_an_unknown_key`.

**Cost.** None.
