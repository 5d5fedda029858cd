# The independent promise check

Commit gaps in this entry counted late certificates as progress, so they are lower bounds ([correction](commit-gap.md)).

## Problem

`kiravale bench` checks its own history, but with the same hashing, encoding and certificate code as
the validators. An error in that code would pass. Nothing had shown either that the format documents
suffice to write a verifier.

## Choice

`tools/promise_check` is a second checker, in Python with libsodium. It was written from the documents,
without reading `crates/harness/src/checker`. It passed its first real history unchanged, so the
encodings in docs/formats.md were right. Beyond the first checker it verifies the signatures and heads
inside each seal and handover, because "switches back once all ledgers match" is a promise too.

Sampling signatures was planned, and proved unnecessary: 805,000 entries take 121 s of CPU time, or 24 s
on six processes. That extrapolates to 90 s for 3 million, which has not been run.

Both checkers count a commit gap only with at most f faulty validators, and `bench` counts a validator
as faulty until it has caught up. A slow recovery from a full power loss would therefore be invisible.
This checker also prints the longest gap under any faults.

## Results

Twelve workloads in `workloads/promises/`, on a machine shared with other work. Each ran once on
4d218c9, after the fixes below, and each had run at least once before. No run had a safety violation.

| Workload | Validators, tx/s | Certified | Longest gap with at most f faults | With any faults |
|---|---|---|---|---|
| `crashes` | 7, 2,500 | all | 0.88 s | 0.88 s |
| `crashes` with 700 clients | 7, 20,000 | all 802,817 | 0.72 s | 0.72 s |
| `power_loss` | 7, 2,500 | all | 0.24 s | 4.3 s (down for 2 to 4 s) |
| `partitions` | 7, 2,500 | all | 0.87 s | 5.1 s (no quorum for 5 s) |
| `state_loss` | 7, 2,500 | all | 0.70 s | 0.70 s |
| `state_loss_with_outage` | 7, 2,500 | all | 0.59 s | 4.1 s |
| `faults_at_switches` | 7, 2,500 | all | 0.70 s | 1.6 s |
| `byzantine_equivocation` | 7, 2,500 | all | 0.21 s (0.67 s earlier) | the same |
| `byzantine_omission` | 7, 2,500 | all | 0.13 s (0.32 s earlier) | the same |
| `wrong_clocks` | 7, 2,500 | all | 1.08 s | 1.08 s |
| `deadlines` | 7, 2,500 | 62%; the rest proven expired | 0.10 s | 3.4 s |
| `ten_faulty` | 31, 300 | all | 2.94 s (0.60 s earlier) | 3.5 s |
| `ten_stalling` | 31, 300 | 89%; the rest proven expired | 2.30 s | 7.6 s (no quorum for 5 s) |

One earlier run of `faults_at_switches` was invalid, with a schedule lag of 274 ms at a load average
near 100. No workload sends `after`, so only the unit tests exercise that check.

## Finding: expired requests starved new ones

In `deadlines`, goodput never recovered from a 3 s outage, and both checkers reported a commit gap of
28.8 s while the SDK resolved its backlog. The validators were nearly idle. There were three causes:

1. Only 32 expired requests per client were withdrawn at a time. The others stayed in the send window,
   looked like silence, and were resent ahead of new requests.
2. Each proof of absence opened connections to random validators and closed them again.
3. Without a quorum no validator has a later head, so each query spread to all n, again and again.

| Change, cumulative | `deadlines`: certified of 99,753 | `ten_stalling`: of 10,707 |
|---|---|---|
| None | 19,480, gap 28.8 s | not run |
| Withdraw all expired requests; keep the last f + 1 connections | 23,185 | 5,001, gap 32.2 s |
| Ask one validator until a later head exists; a fixed fallback order; no P-384 key share | 74,944; schedule lag 297 ms, invalid | 9,203; 753 ms, invalid |
| Four generator threads | 61,788 and 61,833 | 9,524 |

The first guess, causes 1 and 2 alone, was not enough. A profile then showed TLS handshakes: the
generator's open files rose from 1,551 to 6,477 in 4 s, and a tenth of its time generated P-384 keys,
which rustls offers by default beside the hybrid share. The three changes of that row were not measured
separately. The last row of `deadlines` is lower because goodput stayed near zero for 5 more seconds,
during and just after the clock skew (next finding). No workload, seed or limit was changed.

## Finding: one fast clock expires short-lived requests

R5 accepts a timestamp up to 10 s ahead, and timestamps never decrease. With one clock 4 s ahead and a
2 s lifetime, goodput was near zero for most of the skew: the requests were already expired in ledger time.
That is safe, and the default lifetime is 5 min. It is now a stated assumption. Tightening R5 would only
move the bound, which cannot fall below the permitted clock error.

## Gaps in the documents, now closed

- The history page told verifiers to read the data directories, which `bench` deletes.
- It did not say that a fault lasts until its validator has caught up, that `bench` never records
  `unstable_network`, or that system entries have no submission.
- docs/formats.md did not say whether `expires_at` is inclusive, or which epochs are in BFT mode.

## Second check

A model that wrote none of the validator's code compared the documents' promises with the checker. It found these gaps:

- The checker refused any history with a set change. It now verifies `validator-sets.json`, replays key rotations
  and passes `test-vectors/`, except the ZIP-215 and JSON syntax cases. docs/formats.md sufficed.
- It ignored the ledger of a validator with edited files, and let it be flagged, although T3 promises a repair and no flag.
- No promise workload edited storage, served a false history, slowed a link or changed the set. Three now do.
- It did not check S4, and no test for S4 was found. Both exist now.

Each workload ran once on e45f107, up to seven at a time, and passed both checkers.

| Workload | Longest gap with at most f faults, s | With any faults, s |
|---|---|---|
| `crashes` | 0.72 | 0.72 |
| `power_loss` | 0.26 | 3.9 |
| `partitions` | 0.86 | 5.5 (no quorum for 5 s) |
| `state_loss`, `state_loss_with_outage` | 0.69, 0.22 | 0.69, 3.7 |
| `faults_at_switches` | 0.57 | 1.1 |
| `byzantine_equivocation`, `byzantine_omission` | 0.31, 0.16 | the same |
| `deadlines` (90% certified, the rest proven expired) | 0.59 | 3.1 |
| `wrong_clocks` | 0.12 | 0.12 |
| `slow_validators` | 0.47 | 0.47 |
| `tampering` (flagged after 0.24 s) | 0.13 | 0.13 |
| `set_changes` | 0.76 | 3.2 |
| `ten_faulty` | 0.45 | 3.7 |
| `ten_stalling` (94% certified, the rest proven expired) | 1.66 | 6.9 (no quorum for 5 s) |

A history of `ten_byzantine.toml` on bcdbf61 passed too: 1,600,641 entries, five convictions and a gap of 0.61 s.
Its 4.5 GB took 81 s on three processes.

`set_changes` also passed before 2484392, so it does not detect a lost seal: its power loss comes seconds after the change.

## Model-made review of 6571989 to 267d304

It read the changes to `crates/consensus` and to existing fault tests, scripts and invariants, and built nothing.

| Finding | Result |
|---|---|
| A1 excluded local verification without a limit. Faulty validators could stream batches below a tip that never arrives, and stop commits for an estimated 60 s | Fixed in 1a75868 and 2484392, with scripts |
| The remaining extension of A1 lets one lost open view exceed 5 s | Stated in docs/protocol.md. The 5 s bound is probabilistic against colluding validators |
| The catch-up test covered one full range instead of two | Restored |
| The resumed validator's memory limit was raised for 64 MiB ranges | The limit and the 32 MiB ranges are restored |

The other replacements are as strict as the originals. No safety bug was found.

## Third check

A model-made check after the redesign of flow control, by a reviewer whose only code in it is
[one fix](flow-control-review.md). Its gaps use the corrected measure. No workload, seed or limit was changed.

| Promise | Check |
|---|---|
| A certified entry keeps its position on every honest validator, across crashes | certified_position, valid_certificate |
| Honest ledgers are prefixes of one another, in a linearizable order | ledger_prefix, ledger_integrity, linearizability |
| A switch or partition delays or refuses a request, and never loses or repeats it | no_silent_drop, retry_hint, exactly_once |
| Commits resume within 5 s | commit_gap |
| A false history is flagged within 30 s, with evidence, and no honest validator is | divergence_flagged, valid_evidence, no_honest_flag |
| Optimistic mode returns only when all ledgers match, and not rapidly | match_before_return, switch_backoff |
| New: a request id is recorded once per member | exactly_once indexes by member, but **no workload repeats an id under a second key** |
| New: overload causes no switch | The switch count of `workloads/link_overload.toml` |

docs/guarantees.md maps the other promises to checks. Each workload ran once on 9febf3b, up to four at a time on a busy
machine, and passed both checkers. `link_overload` had no switch, and `tampering` flagged the liar after 0.31 s.

| Workload | Certified | Longest gap with at most f faults, s | Resume time, s | Gap with any faults, s |
|---|---|---|---|---|
| `byzantine_equivocation` | all | 1.06 | 0.12 | 1.06 |
| `byzantine_omission` | all | 0.25 | 0.12 | 0.25 |
| `crashes` | all | 0.50 | 0.67 | 0.50 |
| `deadlines` | 84%; the rest proven expired | 0.20 | 0.17 | 3.71 |
| `faults_at_switches` | all | 0.32 | 0.70 | 3.36 |
| `link_overload` | all | 0.41 | 0.00 | 0.41 |
| `partitions` | all | 0.72 | 0.78 | 5.04 |
| `power_loss` | all | 0.49 | 0.20 | 3.97 |
| `set_changes` | all | 1.80 | 1.82 | 3.39 |
| `slow_validators` | all | 0.80 | 0.80 | 0.80 |
| `state_loss` | all | 0.28 | 0.43 | 0.28 |
| `state_loss_with_outage` | all | 0.37 | 0.39 | 3.71 |
| `tampering` | all | 0.15 | 0.23 | 0.15 |
| `ten_faulty` | all | 1.14 | 1.42 | 4.03 |
| `ten_stalling` | 89%; the rest proven expired | 1.73 | 2.02 | 5.46 |
| `wrong_clocks` | all | 0.18 | 0.43 | 0.18 |

### Earlier runs that failed

The 13 small workloads also ran shortly before 7c8b220, at a load average of 70 to 150 on 32 cores. None had a safety
violation. Six were invalid, with a schedule lag of 0.3 to 2.3 s. One of those, `deadlines`, also violated commit_gap,
and did so again in a second invalid run. With free processors the same binary passed.

| `deadlines` | Schedule lag, p99 | Certified of 99,753 | Gap |
|---|---|---|---|
| First run | 2,328 ms | 28,344 | 33.4 s |
| Second run | 265 ms | 58,831 | 18.1 s |
| 9913da4, beside the second | 444 ms | 66,067 | 3.4 s by the old measure; its last certificates came 14 s after the load |
| Free processors | 5 ms | 86,685 | 0.18 s |

Both gaps began after the load had ended and every pending request had expired, so nothing could commit. Both sides were at fault.

**The checkers** counted such a request as waiting for a commit until the SDK had proven its expiry. Ending its wait at the expiry would
have let an SDK hang unnoticed. Instead a proof of expiry now counts as progress, but only while no unexpired request is pending, so one
is still due every 5 s. That exemption was [later removed](restored-tests.md).

**The Rust SDK** made f + 1 signed look-ups per expired request, and the starved generator completed 800 to 3,300 proofs per second. That
work delayed new requests until they expired too. It now asks f + 1 validators once for all of a client's expired ids, before a certified
head that is later than their expiry. Only a recorded id gets a look-up with receipts, so a false absence still yields evidence. The Python
SDK is unchanged.

The two ran side by side with the corrected checker, each confined to two hardware threads, so both runs are invalid by their schedule lag.
The second binary also has the other commits of 25 minutes.

| `deadlines` | Certified of 99,753 | End of the run, whose load ends at 40 s | Gap |
|---|---|---|---|
| One look-up per request | 23,951 | 95 s | 0.45 s |
| One for all | 62,164 | 51 s | 0.19 s |

## Fourth check

A model that wrote none of the code ran all 15 workloads at bd058a4, at a load average of 70 to 168 on 32 cores. It found no safety
violation. Seven passed. Seven were invalid for their schedule lag, and `byzantine_omission.toml` was invalid and also had a commit gap
of 7.5 s, while another cluster on the machine stalled too. We repeated those eight on the idle machine. All passed both checkers, that
one with a gap of 0.17 s.

Its review of the changed tests found three weaker ones. The reduced `relayed_chains.toml` hid a stall of 9.3 s, so the original is
back under another name. A blocked UDP path must now show liveness within 150 ms, where it had to deliver the data. The test of
datagram lengths now measures after a warm-up. Those two stay weaker.
