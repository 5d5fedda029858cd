# K861: only admission checked a trade id

**Found by** a model-made test, in which a stored trade id with NUL stopped the mirror.

**Symptom.** A faulty validator could have a record certified whose trade id looks like another's, or has a control character.

**Cause.** The rule for trade ids was in signers and in admission, and a faulty validator skips its own admission.

**Fix.** From protocol 5 the builder skips such a request (G8). Batch validity is unchanged, so the batch's other requests commit, and old batches stay valid.
Normalization depends on the Unicode version, so a constant assertion fails the build if that changes.

**Test.** `from_protocol_5_a_block_skips_an_invalid_trade_id`.

**Cost.** One pass over at most 128 bytes per request, on the thread that builds blocks. It was not measured.
