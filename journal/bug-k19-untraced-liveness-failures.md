# K19: four liveness failures were never traced

**Found by** the simulator's campaign, as seeds 22841, 43872, 80636 and 87246. They passed after [the fix](owner-eviction.md) for seed 65158.

**What is known.** That fix, 54b2765, changes one decision: whether an owner may evict a batch that it signed. The simulator is deterministic, so a run
that the fix changes had such an eviction. All five therefore had one. That does not prove that it caused the four stalls, and we did not replay them
on the old commit.

**Test.** A list of seeds stops reaching the case when timing changes. `full_lane_keeps_the_only_copy_of_a_batch_at_its_owner` now forces it, and
passes. The mutant `owner_evicts_its_batch` removes the fix. No failure is left to mark as expected.
