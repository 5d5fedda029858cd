# K995: a false reassignment receipt is no evidence

**Found by** a model-made comparison of the manual with that of 0.4.0. **It is open: protocol 5 admits no fix.**

**Symptom.** A validator signs that a stream has no pending reassignment. The reader asks further validators until f + 1 agree, so it gets the true answer. The liar is not flagged.

**Cause.** The receipt is new in 0.5.0, and no offense covers it.

**No existing offense can carry it.** Each of the five offenses needs a signature of the accused on a vote, a batch or a read receipt, and each of those has its own signing domain.
Take a validator that is honest except that it signs false claims under `kiravale/reassignment-receipt/v1`. All its signatures in the other domains are those of an honest validator. So evidence
that convicted it would also convict an honest one, which no offense does. A reader cannot provoke another false signature either, because the liar answers every other call truthfully.

| Option within protocol 5 | Why it fails |
|---|---|
| Sign the claim as a search receipt, so that the approval refutes it as an omitted entry | `SearchQuery::matches_with_member` is a block rule. It matches a governance entry only for the query `Governance`, which names no stream |
| Sign a `Governance` search from the stream's last record on | It lists positions, and does not say which is a reassignment. The liar lists them all and still denies it |
| Drop the claim, and replay the governance entries at each read, as against validators of 0.4.0 | No lie is signed then, but each stream read downloads the whole governance history, and a proof no longer shows a pending reassignment offline (K812) |

**What a fix needs.** The false receipt and f + 1 other receipts of one set, with the same stream and `end`, prove the fault offline if every claim precedes `end`. That is a new offense in a block, so it needs a
protocol version, and both verifiers. The receipt also lacks a date, without which an old lie could be submitted again after each clearance.

**Test.** `a_signed_denial_of_a_reassignment_becomes_evidence` is the expected failure.
