# K323: a validator with a slightly slow disk was elected sequencer, and replaced 3 s later

**Found by.** The model-made test of the consensus fixes. It is a regression of K80's fix, and was in no release.

**Symptom.** A validator whose fsync was 70 to 80 ms slower was elected, and then aborted with no new fault.

**Cause.** The complaint's margin for a disk is 30 ms. The election saw the sync only as a longer round trip, whose margin is 100 ms.
K319 and K322 have the same cause: the two rules used different measures.

**Fix.** A validator applies the complaint's thresholds to 1.25 times its own delays, and declares the result in its Match, as its round trip to itself.
The election ranks it as one with slow links. A validator that denies it is replaced as before. Convictions still rank first, so nobody complains about
the speed of a sequencer that alone has the fewest. Formats are unchanged, and only a voter checks the choice, so stored seals replay unchanged.

The first fix (8e61920) left the election rule alone: a slow validator inflated its round trips. With f suspended validators it kept a slow sequencer until
the others' aborts expired, and it failed `sequencer_that_is_elected_among_over_f_slow_or_suspended_validators_is_not_replaced`.

**Test.** `rolling_restart_elects_no_sequencer_that_is_replaced_for_its_disk` fails without the fix. With real processes and 45 ms added to each sync,
two of two rolling restarts were followed by a switch before the fix, and none of two after it. With 75 ms, one run before the fix had no switch.

**Cost.** A validator within 20% of a threshold ranks below those with recent aborts. Faulty validators that every near quorum needs can make
honest ones declare themselves slow, and so be elected despite their aborts; they could already have those replaced (K293).

**Two cases remained.**

- `is_disk_slow` adds half of the evaluator's own round trip. With a round trip of 66 ms and 42 ms per sync, the candidate's threshold is 63 ms and
  its peers' is 30 ms, so it is elected and then replaced (five of five runs with real processes):
  `rolling_restart_elects_no_distant_sequencer_that_is_replaced_for_its_disk`.
- Two slow validators replace each other if every fast one has more convictions:
  `slow_validators_do_not_replace_each_other_if_all_fast_ones_have_convictions`.

**Second fix.** The disk's threshold uses the round trip that a quorum reports, which is the same for a candidate and its peers. A slow candidate states its delay
instead of 1, and nobody complains about it until that has doubled. Both tests pass.

The planned second version of seals and Matches was not needed: the round trip to itself holds the value, and voters read it from the seal's block in memory.
A voter that restarts or downloads the seal lacks it and complains as before, but an abort needs f + 1 of those.
