# The load generator and fault injection

## Problem

The generator shares 32 cores with 31 validators. At 40,000 tx/s it has 2,000 TLS connections, verifies a certificate
per request, and runs 10 auditors that each hash the whole ledger. The budget is 4 to 5 cores, and it has to keep an
open-loop schedule for up to ten million requests.

## Choices

The alternatives below were compared by arithmetic, not built.

| Question | Options | Choice |
|---|---|---|
| When to sign | At send time: 21 us each, 0.85 cores at peak. Whole requests in advance: 7 GB for ten million. | Store the signature and the payload digest (96 bytes), and generate the payload again from the request's index. |
| Threads | One work-stealing runtime wakes other threads as a request passes between the submitter, HTTP/2 and the caller. | One single-threaded runtime per 5,000 tx/s. Each owns its clients and walks the schedule itself, so there is no dispatcher thread. |
| Latency figures | Histograms, or the history that the checker needs anyway | The history: exact percentiles, and no second record on the hot path. |
| `request_deadline_s` | A timeout around the SDK, then a query | `expires_at` is the deadline, because only expiry lets the SDK prove absence (R3). Time 0 is then fixed before signing, from a timed sample. |
| `slow_cpu` | A cgroup needs privileges. | SIGSTOP and SIGCONT against the process's CPU clock, every 10 ms. |
| `old_disk` | Copying every validator's state keeps the target open until the injection, but costs n ledgers. | Resolve the target at the backup. Copy while it runs, then pause it and copy only the changed files. |

A run is invalid if the p99 schedule lag exceeds 250 ms. Lag is part of the measured latency, so a generous limit cannot
flatter a result; it only has to exclude a generator that did not offer the stated rate.

## Measured

One run, on 32 shared cores (AMD EPYC, load average about 60), 4 validators 100 ms apart, tmpfs, the payload mix of
`peak.toml`, 2,000 clients, 10 auditors, 40,000 tx/s: the generator used 3.5 cores, of which 2.6 were 8 load threads and
0.95 the auditors. The schedule lag was 1.2 ms at p50, which is the timer's resolution, and 25 ms at p99. The kernel took
29% of the samples and SHA-256 13%; no other symbol reached 5%.

## What failed

- Duplicates were first sent as one attempt to one validator. In a partition such an attempt gets no answer, and the
  checker reported a dropped request. The check stayed; duplicates, replays and conflicting requests now fail over like
  any request, through a second SDK client with the same key.
- `duplicate_instance` passed while testing nothing. The second process reaches only half of the validators, so it
  cannot get the q - 1 answers of D3 that it needs before it votes. It now runs a behavior that forges those answers.
- One run reported a switch at time 0: the start was detected by one poller and the epochs by another, which was later.
