# Checks of issue 43's fixes

Model-made, one run each unless stated.

## The four workloads

One machine of 32 cores, which carried only about half of the 40,000 tx/s on both commits. 52fdb830 precedes the fix of K1008.

| Workload: switches, longest gap | 7e72eb0a | 52fdb830 |
|---|---|---|
| `ten_crashes.toml` | 1, 3.97 s | 1, 2.81 s |
| `ten_byzantine.toml` | 1, 2.55 s | 1, **5.64 s**, and one more gap of 5.08 s |
| `slow_validator.toml`, `flapping_peak.toml` | Not drained within 170 s | The same |

Both long gaps came during the drain, at 67 and 77 s. The next section looks for their cause.

On 32 idle cores, which carried the load in all runs but one of 7e72eb0a, three alternated runs each gave:

| Workload: switches, longest gaps in s | 7e72eb0a | ab29cae3 |
|---|---|---|
| `ten_crashes.toml` | 2; 0.87, 1.89, 0.88 | 2; 0.75, 1.48, 0.84 |
| `ten_byzantine.toml` | 1; 2.51, 0.63, 0.51 | 2; 0.54, 0.69, 0.58 |

Both commits abort once. The second switch is the return to optimistic mode after the load, which the run of 7e72eb0a ends before.

## Did 1470fa63 lengthen any gap?

We ran the load simulator of 7e72eb0a, that of ab29cae3, and a build of the latter in which each rule of 1470fa63 could be disabled. "Without" disables all but L35's.

| Longest gap, s: mean and maximum | Seeds | 7e72eb0a | Without | ab29cae3 |
|---|---|---|---|---|
| Two of seven colluders claim round trips of 9 s, and then stop leading and voting | 24 | 0.8, 1.6 | 0.8, 1.6 | 0.8, 1.6 |
| They also flood one voter | 24 | 1.1, 2.0 | 1.1, 2.0 | 1.1, 2.0 |
| They flood all lanes with signatures instead, on slow processors | 24 | 1.6, 4.2 | 1.9, **5.6** | 1.9, **5.6** |
| Three of ten split every vote, at twice the capacity of the processors | 6 | 3.3, 4.7 | 3.0, 4.2 | 3.2, 4.5 |
| No fault, at five times that capacity | 21 | 3.7, 4.6 | 5.0, **5.9** | 4.8, **6.4** |
| Ten of 31 crash on overloaded links of 12 Mbit/s | 1 | Not run | 10.4 | 2.6 |
| Of four, one has an fsync of 4 s, and another a one-way delay of 4 s | 12 | 78, 82 | 25, 30 | 21, 32 |

So the timeouts caused no regression. The bold results have other causes: [K1026](bugs/bug-k1026-overdue-verifications-in-arrival-order.md) and [K1038](bugs/bug-k1038-overload-keeps-the-capacity-estimate.md).
With K1026's fix, twelve strategy files have nearly the same gaps on seven validators as in 7e72eb0a, in eight seeds each.

With both fixes, two of seven validators that crash on links of 5 Mbit/s, which 30 KB records overload, give gaps with a mean of 3.4 s and a maximum of 5.4 s in eight seeds. 7e72eb0a has 3.5 and 4.8 s.

**Why claims gain nothing.** The deadline uses the q-th lowest round trip and sync. While q honest validators vote and are heard, that is at most an honest one's. The new term of three current round trips
matters only beyond 333 ms, and beyond four thirds of the unloaded one. So colluders would have to lengthen the queue of an honest link, which already lengthened the step timeouts of 7e72eb0a. The simulator
shares a downlink between connections, so it cannot show a flood that a real bottleneck queues in arrival order.

## The search

62 seeds with up to 16 validators passed after the fixes, with a longest gap of 3.55 s. Four were overloaded. 28 seeds with 31 validators passed before the fixes, on wider links. No seed with 100 validators finished then.

After the fixes of K1026 and K1038, 110 of 111 further seeds with up to 16 validators passed, with a longest gap of 2.4 s. With 100 validators, seeds 1 and 2 passed before the latter, and were not repeated. Neither failure is a commit gap:

| Seed | Longest gap, s | Slowest request from 5 s after the last fault, s |
|---|---|---|
| 224: seven validators on full links of 2 Mbit/s | 1.4 | 5.7, and 7.7 in 7e72eb0a |
| 3 with 100 validators, on 40 Mbit/s | 3.0 | 7.7, and 6.5 before K1038's fix |

| Worst seeds on real processes of a busy machine | Before the fixes | After |
|---|---|---|
| 0, 30 | Not run | Pass: 2.69 and 1.07 s |
| 21: overloaded, 30 KB records on 2 Mbit/s | Fails; a validator never catches up | Fails: 8 late commits, the first after 6.8 s |
| 69: overloaded, 30 KB records on 5 Mbit/s | Fails: a gap of 34 s | Fails: 4 late commits, the first after 6.0 s |

The longer waits of fetches (K650) have no test that fails without them. Seed 21 drains with and without them.
