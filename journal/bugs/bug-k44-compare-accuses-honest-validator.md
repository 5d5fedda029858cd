# K44: `audit compare` accused a validator that rotated its key

**Found by** the model-made governance test.

**Symptom.** "validator 3: DIFFERS ... receipt does not match the response", with four honest validators.

**Cause.** The SDK checked a receipt against the key at that index of the newest validator set. Another call had adopted a
new set while the response was in flight.

**Fix.** The verifier keeps the key with which the call began. If the index has another key by then, the read fails as
unavailable and is repeated. That holds for every read of the Rust SDK; Python's calls already name the key. The command also
followed an index, which after a removal is another member's. It now follows the member, learns a new set after a failed
attempt, and retries the reads of its fork search.

**Test.** `test_compare_does_not_accuse_a_validator_that_rotates_its_key` holds the response in a proxy until the command
has stored the new set. It fails on bf8be8d. No test shifts the indexes during a comparison.

**Cost.** A read that spans a change of its validator's key is repeated.
