# The independent promise check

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
