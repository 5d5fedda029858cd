# K19: four liveness failures had not been traced

**Found by** the simulator's campaign, as seeds 22841, 43872, 80636 and 87246. They passed after [the fix](../owner-eviction.md) for seed 65158.

**Cause.** We replayed them at the parent of that fix, 54b2765, with a log of every stored and evicted batch. All four fail there, for the
cause of seed 65158: an owner evicted the batch that follows its committed tip, and no validator kept a copy.

| Seed | Lanes that could never commit again | First such eviction |
|---|---|---|
| 22841 | 1 and 4 | 9.4 s |
| 43872 | 0 and 2 | 9.6 s |
| 80636 | 0 | 12.1 s |
| 87246 | 0, 1 and 2 | 12.3 s |

**Test.** A list of seeds stops reaching the case when timing changes. `full_lane_keeps_the_only_copy_of_a_batch_at_its_owner` now forces it, and
passes. The mutant `owner_evicts_its_batch` removes the fix. No failure is left to mark as expected.
