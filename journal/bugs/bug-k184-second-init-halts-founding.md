# K184: a second `init` before the first quorum halted the founding

**Found by** the model-made test of the fix for K1. Two of four founders each ran beside a third alone, and repeated `init`.
Both then waited for a Rejoin that no quorum could commit.

**Cause.** A new log sent its identity to any peer, even though it could not pass D3. That peer then showed it as proof of a loss.

**Fix.** A log that has never passed D3 sends its query only while it hears a quorum. A log that is deleted after that still
counts as lost, because it may have voted.

**Test.** `second_initialization_before_the_first_quorum_is_no_state_loss` fails without the fix.

The fix shifts the random latencies of every simulated founding. Three scripts relied on those, and were replaced:

| Script | Its assumption | Now |
|---|---|---|
| `block_that_extends_a_seal_in_its_epoch_gets_no_vote` | The leader of view 2 is known before the seal | It reads the leader afterwards |
| `terms_rotate_through_the_validators_nearest_to_a_quorum` | The first seal has every measured round trip | It checks the second seal |
| `lane_sends_at_the_rate_of_its_uplink` | 24 ± 2 requests commit in the first second. The rate is 22, so the commit latency decided | The limits apply to the next second, and the upper one to both |

**Cost.** None: such a log needed a quorum's answers anyway.

**Review.** An independent model-made review accepted two of the changed tests. It found the new form of
`lane_sends_at_the_rate_of_its_uplink` weaker, and both forms wrong: they omitted a batch's 148 bytes of overhead. Its replacement
limits the first second and the next five to within one request, and fails for a late first batch and for 80% of the rate.
