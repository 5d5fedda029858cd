# K225: the Rust SDK dropped evidence during an outage

**Found by** the model-made client test, by reading.

**Symptom.** If the other validators were unavailable for about 10 s after a false response, its evidence was never submitted.

**Cause.** The background submission made four attempts per validator, like the explicit call.

**Fix.** It repeats for 10 minutes, or until later evidence against the same key replaces it.

**Test.** `false_response_is_submitted_after_an_outage_of_the_other_validators`.

**Cost.** None.
