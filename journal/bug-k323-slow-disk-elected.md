# K323: a validator with a slightly slow disk was elected sequencer, and replaced 3 s later

**Found by.** The model-made test of the consensus fixes. It is a regression of K80's fix, and was in no release.

**Symptom.** A validator whose fsync was 70 to 80 ms slower was elected, and then aborted with no new fault.

**Cause.** The complaint's margin for a disk is 30 ms. The election saw the sync only as a longer round trip, whose margin is 100 ms.
K319 and K322 have the same cause: the two rules used different measures.

**Fix.** A validator applies the complaint's thresholds to 1.25 times its own delays. If it exceeds one, it reports round trips so long that the
election excludes it. The election rule and the messages are unchanged. A validator that omits the penalty is replaced as before.

A variant in which the election read an explicit declaration passed the scripted tests too, and needs no quorum of fast candidates. It was not
kept, because it changes the rule by which voters check a seal.

**Test.** `rolling_restart_elects_no_sequencer_that_is_replaced_for_its_disk` fails without the fix. With real processes and 45 ms added to each sync,
two of two rolling restarts were followed by a switch before the fix, and none of two after it. With 75 ms, one run before the fix had no switch.

**Cost.** A validator within 20% of a threshold ranks below those with recent aborts, and leads no term (B5). Faulty validators that every near quorum needs can make
an honest one exclude itself; they could already have it replaced (K293).

**Open.** Slow validators can still be elected and replaced in turn if several are slow, and either over f are slow or suspended, or every fast one has more convictions.
`sequencer_that_is_elected_among_over_f_slow_or_suspended_validators_is_not_replaced` is expected to fail. Counting the slow ones in K322's condition
would let false reports prevent a complaint.
