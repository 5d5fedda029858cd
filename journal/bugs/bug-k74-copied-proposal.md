# K74: a copy of the winner's proposal made a validator follow a faulty leader

**Found by** the model-made code review, in the simulator.

**Cause.** A validator that got a notarization before it voted chose among that head's proposers by unverified VRF outputs. It
also chose at once, and dropped the winner's proposal if that arrived later.

**Fix.** It verifies the proofs, ranks rejected proposals last, and ignores proofs outside a term's first view. It decides only
when an honest voter's relay must have arrived, or after a round trip in which it fetches the proposals.

**Tests.** The two in `scripted/copied_proposal.rs`, with an invalid and a valid proof, fail without the fix.

**Cost.** A validator that learns of a draw only from its certificate votes up to a round trip and 100 ms later.
