# K322: beside a suspended validator, a distant sequencer is elected and replaced

**Found by.** The model-made test of the fix of K319.

**Symptom.** With a near validator suspended but running, a distant sequencer was aborted 3 s after its election.
Commits continued. bf8be8d keeps that sequencer, and does not switch.

**Cause.** The election omits suspended validators from a quorum's round trip, and the complaint of K293 counts them.

**Fix.** That of K323: the distant validator applies the complaint's measure to itself, and declares itself slow.

**Test.** `sequencer_that_is_elected_beside_a_suspended_validator_is_not_replaced` was an expected failure.
`sequencer_that_becomes_slow_beside_a_suspended_validator_is_replaced_once` guards the complaint.

**Cost.** See K323.
