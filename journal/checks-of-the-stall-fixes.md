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

On a virtual machine of 32 cores that ran nothing else, with data on tmpfs, each commit ran three times, alternately. The later commit is ab29cae3 in the first two rows, and db2ed55c in the others. Both precede the fixes of L11, K1026 and K1038.

| Workload | 7e72eb0a: switches | Longest gap, s | With the fixes: switches | Longest gap, s |
|---|---|---|---|---|
| `ten_crashes.toml` | 2; 2; 2 | 0.87; 1.89; 0.88 | 2; 2; 2 | 0.75; 1.48; 0.84 |
| `ten_byzantine.toml` | 1; 1; 1 | 2.51; 0.63; 0.51 | **2; 2; 2** | 0.54; 0.69; 0.58 |
| `slow_validator.toml` | 0; 2; 0 | 0.34; 1.71; 0.32 | 2*; 0; 0 | 2.17*; 0.44; 0.32 |
| `flapping_peak.toml` | 2; 2; 2 | 0.53; 0.49; 0.44 | 2*; 2; 2 | 0.80*; 0.53; 0.56 |

Every request was certified, with no violation. No run aborts twice. The second switch of `ten_byzantine.toml` is the return to optimistic mode after the load, which the runs of 7e72eb0a end before.
The runs marked * are invalid: the processors waited 2,640 s for the host in that round, the p99 schedule lag was 4.6 and 0.34 s, and both aborted before their fault.
No valid run had less than 28,000 tx/s during its fault, so the gaps at half of the load are neither reproduced nor refuted.

| p50 / p99 during the fault, ms | 7e72eb0a | With the fixes |
|---|---|---|
| `ten_crashes.toml`, the first 8 s | 1,044 / 2,357; 1,947 / 4,081; 932 / 2,345 | 953 / 2,133; 1,025 / 1,782; 1,015 / 1,997 |
| `ten_byzantine.toml` | 6,004 / 33,191; 1,009 / 3,274; 790 / 2,557 | 644 / 2,729; 1,050 / 4,292; 873 / 3,912 |
| `slow_validator.toml` | 3,646 / 38,424; 892 / 10,150; 657 / 1,740 | 58,426 / 109,394*; 606 / 1,685; 629 / 1,688 |
| `flapping_peak.toml` | 1,246 / 19,791; 618 / 2,082; 595 / 2,631 | 3,229 / 58,834*; 963 / 7,910; 854 / 8,679 |

The p99 of `flapping_peak.toml` is about three times that of 7e72eb0a in the two valid pairs, and the largest RSS is 1,366 and 1,401 MB against 1,215 and 1,167. The cause is not traced.

## Ten crashes on overloaded links

The same machine ran `world.toml` with `validator_mbit_s = 12`, seed 7111 and 310 clients without skew. They send 200-byte records at 100 tx/s for 3 s, and then at 900 tx/s until 33 s.
Validators 0, 3, ..., 27 are down from 10 to 25 s. The validators used at most 8 cores, carried at most 485 tx/s in any phase, and aborted before the crash. **All six runs fail.**

| Run | 7e72eb0a | db2ed55c |
|---|---|---|
| 1 | Not drained within 250 s | 7 gaps over 5 s; the longest **20.0 s**, from 33.0 s |
| 2 | Not drained within 250 s | 10; **29.8 s**, from 29.7 s. Validator 3 did not catch up |
| 3 | A gap of 90.4 s, and 9,344 of 27,102 requests unanswered | 8; **20.1 s** |

db2ed55c certified every request, and its runs ended at 156 to 200 s. The gaps are not traced.

## Catch-up under load

`ten_return_under_load.toml` ran once at 33e6d4b4, which has L11's fix, on such a machine. It was valid, and certified all 68,243 requests with no violation and a longest gap of 3.3 s.
Five validators caught up in 17 to 33 s. **The other five took 94 to 97 s, which is after the load, and optimistic mode did not return.** So issue 43's requirement is not met.
The validators used 8.3 cores, and latency after the return was 2,485 / 19,509 ms. `catch_up_50gb.toml` was not run in this series.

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

The first is the expected failure `requests_on_full_links_commit_within_5_s_after_a_fault`.

| Worst seeds on real processes of a busy machine | Before the fixes | After |
|---|---|---|
| 0, 30 | Not run | Pass: 2.69 and 1.07 s |
| 21: overloaded, 30 KB records on 2 Mbit/s | Fails; a validator never catches up | Fails: 8 late commits, the first after 6.8 s |
| 69: overloaded, 30 KB records on 5 Mbit/s | Fails: a gap of 34 s | Fails: 4 late commits, the first after 6.0 s |

The longer waits of fetches (K650) have no test that fails without them. Seed 21 drains with and without them.
