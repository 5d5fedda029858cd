# K72: one validator filled every honest lane with forged batches

**Found by** the model-made code review, in the simulator: 192 batches that their owners never signed were stored and logged.

**Cause.** Any proposal for the first view of a near term started fetches, and a fetched batch needed no owner's signature.

**Fix.** A batch that only a proposal names needs its owner's signature. Fetches start only for a leader's proposals within
48 views, and for other proposers only in the current open view, or the next one once the term is given up. That also keeps
faulty validators from exempting their own lanes from the rate limit during a healthy term.

The sender is not penalized. An honest validator holds and serves an owner's own batch before it has verified it.

**Tests.** The three in `scripted/unsigned_batches.rs` fail without the fix. Two tests of `peer_input.rs` used a
non-leader's proposal to start a fetch, and now use the leader's.

**Cost.** One signature verification on the core's thread per batch that is fetched for a proposal.
