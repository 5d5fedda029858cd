# K6: the mode switches with no faulty validator (open)

**Found by** model-made overload runs ([send-windows.md](../send-windows.md)).

**Cause.** The commit deadline (F5) cannot tell a sequencer that stalls from one that is slow together with everybody else. Earlier allowances for a
validator's own slow work were removed, because a faulty sequencer can cause that work, and so postpone its replacement.

**Fix.** A complaint now waits for the part of the own builds that their size does not explain, and while commits continue, for the own lane's backlog.
A batch that no proposal names gets neither, unless the sequencer reports slow builds too. `own_build_postpones_the_complaint_by_at_most_1500_ms`
replaces a test that required the abort after a build of 1,200 ms. `requests_commit_although_all_validators_build_too_slowly_for_the_deadline` now injects its abort.

**Cost.** Overloaded validators replace a faulty sequencer up to 1.5 s later. The limit keeps that within the 5 s, so a longer overload still switches.

That test of 1,200 ms cannot return unchanged: it has no faulty validator, so it requires this bug, and contradicts `one_build_of_1500_ms_causes_no_abort`.
It guarded that a sequencer gains no time from the builds that it causes. `own_build_does_not_postpone_the_complaint_about_its_commit` asserts that
again, at 800 and 1,200 ms, with a faulty sequencer's blocks.

We tried the postponement without its limit. Builds that grow to 1,200 ms then cause no switch, but builds that grow to 1,800 ms still do. So does a
sudden build of 1,500 ms on all validators: while the sequencer builds, idle voters see only a sequencer that proposes nothing. A faulty one behaves in the
same way, and must be replaced within the 5 s. So the limit stays, and `overload_that_delays_commits_by_over_2500_ms_causes_no_abort` is expected to fail.

| Trigger | Now | Test |
|---|---|---|
| 1,000 documents/s on disks of 30 MB/s | No switch, where a like run had 8. We assume that the fix of K69 did that | `burst_of_documents_on_disks_of_30_mb_s_causes_no_switch` passes |
| A load step on links with a third of the configured speed | No switch in seven seeds, which had 10 | `load_step_on_links_with_a_third_of_the_configured_speed_causes_no_switch` |
| Builds of 700 ms on all validators, as on overloaded processors | No switch | `slow_builds_on_all_validators_cause_no_abort` |
| One build of 1,500 ms | No switch | `one_build_of_1500_ms_causes_no_abort` |
| Blocked UDP under load | One switch at the first blockage, and none at five later ones | None: it needs the slow start of real TCP, which neither simulator has |

After UDP is blocked, control messages also wait for a round trip, where they once took 150 ms.
`control_chunks_pass_a_blockage_within_150_ms_and_before_any_feedback` restores that assertion, and is expected to fail. Only sending every
chunk twice meets it. That [doubled the control bytes](../circuit-breaker.md#the-copies-are-gone), and does not prevent the switch. We restored the copies, and blocked UDP six times between four validators, with real TCP at 300 ms:

| Load | Switches without and with copies | Longest commit |
|---|---|---|
| 0.2 Mbit/s | 0, 0 | 1.17 s, 1.40 s |
| 20 Mbit/s | 1, 1 | 3.01 s, 3.08 s |
| 80 Mbit/s | 1, 1 | 3.83 s, 3.81 s |

So we removed them again. Only the first blockage switches, which fits the slow start of the lanes' unused TCP connections. To warm those, a lane would have to
send twice whenever its rate rises. We tried that too: a lane copied its chunks to TCP until that had carried eight times the bytes in flight. The first
blockage still caused a switch in three of five runs, against six of six without copies, so we removed it. On that saturated machine the longest commit took up to 8.5 s.

## With padding

Since [padding follows the load](../blocked-udp.md), we blocked UDP between four validators with kernel BBR, a routed round trip of 300 ms that their clients had too, and records of 8 KB. One run each:

| Load | Blocked after | Processors | Switch | Longest gap |
|---|---|---|---|---|
| 45 Mbit/s | 5 s of that load | Shared | No | 0.7 s |
| 90 Mbit/s | 2 s | Shared, then saturated by builds | No | 1.1 s |
| 90 Mbit/s | 2 s | Starved: the validators got 0.5 cores | Yes | 1.6 s |

The last two runs did not carry their load, and had a p99 of 14 and 38 s. In the last one the goodput was 1% of the load before the blockage. So we reproduced the switch and the p99 only with an overload, which is
the case above, and never a gap over 5 s. We made no further change.
