# K50: after a clearance, lies to new Python clients flagged nobody

**Found by** the model-made client test.

**Symptom.** Five new clients each submitted evidence of a false entry, and there was no second conviction.

**Cause.** A new client dates its first receipt with the genesis header, which is before the clearance. The SDK ignored the
answer `NOT_CURRENT`.

**Fix.** If any of the f + 1 validators gives that answer, `EvidenceReporter` reads that validator's head, repeats the same call
with it, and submits the new evidence. That covers look-ups, ranges, streams, timelines and heads.

**Test.** `test_a_lie_to_a_new_client_is_flagged_before_and_after_a_clearance`. All four Python cases fail on bf8be8d.

**Cost.** After such a lie, one more read and submission in the background. The limit of K51 applies here too.
