# K13c: an equivocation whose halves reached different validators was not flagged

**Found by** the model-made comparison of the documented limits with the promises.

**Cause.** A validator compared only the votes and batches that it had received itself.

**Fix.** Validators report the votes that lack their slot's certified digest, and a holder of a conflicting vote answers with it (T2). One half of every
conflict is such a vote. An announcement of a batch is answered likewise. The evidence and its verification are unchanged, so a false report convicts nobody.

| Rejected | Reason |
|---|---|
| Report the votes that differ from the receiver's own | Each half can agree with its receiver |
| A hash over a window of slots | Honest validators hold different sets of votes (O4), so the hashes would always differ |
| Forward signed votes | A failed term leaves up to 24 uncertified votes of every validator. That is 49 KB per link with 31 validators, against 2 KB for the reports |
| A timer for the reports | Built. It woke an idle core, and its extra polls changed the schedule of an existing simulator test |

**What remains.** The window is bounded, and so is the rate of reports. [K13](bug-k13-lies-that-are-not-flagged.md) shows that both must be.

**Tests.** `equivocation_whose_halves_reach_different_validators_is_flagged` was the expected failure. `evidence/vote_reports.rs` has the other orders and kinds,
forged votes, and the absence of reports without a fault.

**Cost.** Three control messages. A faulty peer can make each link carry 10 KB/s of reports, or 1% of a slower uplink's share. Slots stay for at least 5 s.
In the load simulator with 31 validators, 40,000 tx/s without a fault cause no report, in either mode. `lost_draws` with seed 35 causes 159 reports. They add 1.7 Mbit/s
to the 30 Mbit/s of all validators together, and 11.5 Mbit/s in the worst second. The processor time was not measured.
