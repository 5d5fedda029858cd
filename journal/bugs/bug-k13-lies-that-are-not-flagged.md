# K13: some lies are not flagged within 30 s (open)

**Found by** the model-made comparison of the documented limits with the promises. In each case readers reject the false data.

| Lie | Can it be flagged? | Test, expected to fail |
|---|---|---|
| False bytes without a valid receipt | No. Anyone can fabricate unsigned bytes, so such evidence could convict an honest validator | `test_a_lie_without_a_valid_receipt_is_flagged` |
| About entries that nobody reads | No. Until a read there is no signed statement, and challenges cannot read a large ledger from each validator every 30 s | None: no lie is ever sent |
| By a replica | With a new kind of evidence and conviction. A flag names a validator, and a replica has an auditor's key, which members can remove | None: no state could hold the expected flag |
| An equivocation in a distant round, or among a flood of votes | No, see below. [K13c](bug-k13c-split-equivocations.md) flags the others | `equivocation_in_a_distant_round_is_flagged` |

No bounded exchange finds every such equivocation. A faulty validator can send each honest one different votes, for any rounds and at the speed of its link,
with one round in common. To find that round is to decide whether two sets are disjoint, which takes traffic in proportion to their size. With a limit on that
traffic, the signer hides the conflict among further votes. Without one, it multiplies its own traffic by n on the honest control links.
The halves that remain
undetected are in no two certificates, so they cannot fork the ledger.

Two signed lies of validators remain too:

- **A lie only to reads that are dated before a clearance (K51).** No complete fix exists. A reader's first call holds nothing that it learned after the
  clearance, and the liar can answer with a head from before it. Whoever had the key then could have produced the same exchange, with any nonce. A rule that
  convicts on it lets them convict the repaired validator again and again. A preliminary read of heads only becomes that first call.
- **A denial only under another key of the member (K132).** We tried the small fix, which judges the existing receipt by member, in the Python verifier.
  It found an honest validator of 0.1.0 faulty, whose true answer for one key has the same signed bytes. Validators keep their keys across the upgrade, so
  any stored receipt of that kind would convict. A safe fix needs a second receipt format and evidence with two member proofs, which no released
  verifier or replica can decode. It is not built.
