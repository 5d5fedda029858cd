# A missing predecessor delays only its successors (K670)

**Problem.** A refusal for a missing predecessor paused the whole client, which suited ordered mode. A gateway shares one client among
independent callers, whose calls with `after` also overtake each other. `flow/tests/rules/predecessors.rs` has a commit delay of 300 ms:

| Case | Pause | Deferral |
|---|---|---|
| Worst latency of other requests beside one blocked request | 485 ms | 300 ms |
| 500 requests of one sequence in random order | 74 certified in 20 s | All within 750 ms |
| The home validator calls every predecessor missing, with or without one that really is | 1 of 500 in 20 s in the first failing case | All within 5 s |

**Choice.** The submitter knows ids. A refused request and its successors are *deferred*; roots are resent by time, and each other one behind its
predecessor. A hedge takes a root, and roots take turns, so a request that can never commit does not hide a censored one.

**Rejected by reasoning.**

- Deferring only the refused request: a pipeline's new requests then follow doomed ones without end, and each is sent twice.
- Sorting calls in the gateway: a second rule for order, which Python and the command would lack.

**Limits.** An overtaken record still costs one refusal, so about two commit latencies.

**A wrong guess.** The first version resent only roots, since a cycle seemed to be a caller's error. An ordered client that repeats an earlier id
forms one with a withdrawn copy, and a seed of `test_ordering.py` hung. Now every deferred request is sent within 2.4 s.
