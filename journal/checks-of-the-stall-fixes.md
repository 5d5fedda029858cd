# Checks of issue 43's fixes

Model-made, one run each.

## The four workloads

One machine of 32 cores, which carried only about half of the 40,000 tx/s on both commits. 52fdb830 precedes the fix of K1008.

| Workload: switches, longest gap | 7e72eb0a | 52fdb830 |
|---|---|---|
| `ten_crashes.toml` | 1, 3.97 s | 1, 2.81 s |
| `ten_byzantine.toml` | 1, 2.55 s | 1, **5.64 s**, and one more gap of 5.08 s |
| `slow_validator.toml`, `flapping_peak.toml` | Not drained within 170 s | The same |

Both long gaps came during the drain, at 67 and 77 s. They are not traced, and may be a regression. The requirement of no gap over 5 s is therefore not met.

## The search

62 seeds with up to 16 validators passed after the fixes, with a longest gap of 3.55 s. Four were overloaded. 28 seeds with 31 validators passed before the fixes, on wider links. No seed with 100 validators finished.

| Worst seeds on real processes of a busy machine | Before the fixes | After |
|---|---|---|
| 0, 30 | Not run | Pass: 2.69 and 1.07 s |
| 21: overloaded, 30 KB records on 2 Mbit/s | Fails; a validator never catches up | Fails: 8 late commits, the first after 6.8 s |
| 69: overloaded, 30 KB records on 5 Mbit/s | Fails: a gap of 34 s | Fails: 4 late commits, the first after 6.0 s |

The longer waits of fetches (K650) have no test that fails without them. Seed 21 drains with and without them.
