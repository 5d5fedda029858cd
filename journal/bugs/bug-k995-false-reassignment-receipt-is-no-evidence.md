# K995: a false reassignment receipt is no evidence

**Found by** a model-made comparison of the manual with that of 0.4.0. **It is open, and no fix was tried.**

**Symptom.** A validator signs that a stream has no pending reassignment. The reader asks further validators until f + 1 agree, so it gets the true answer. The liar is not flagged.

**Cause.** The receipt is new in 0.5.0, and no offense covers it.

**What a fix needs.** The false receipt and f + 1 other receipts of one set, with the same stream and `end`, prove the fault offline if every claim precedes `end`. That is a new offense in a block, so it needs a
protocol version, and both verifiers. The receipt also lacks a date, without which an old lie could be submitted again after each clearance.

**Test.** `a_signed_denial_of_a_reassignment_becomes_evidence` is the expected failure.
