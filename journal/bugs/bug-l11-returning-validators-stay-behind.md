# L11: returning validators stay behind under load (reduced: open on saturated processors, and for ten of 31)

**Found by.** A model-made load test: two of seven validators return after 10 s, while the load takes 54% of each link. They stayed 3 to 9 s behind until the load ended.

## The root cause

A validator that had subscribed to batches received the same records up to three times: as live batches, as downloaded blocks and as answers to fetches.
Each copy delayed the others, which caused the next download and the next fetch, so the state sustained itself.

That is also why `test_optimistic_mode_returns_on_a_link_with_three_times_the_load` failed now and then, with and without the first attempt below. On a busy machine it failed 6 of 12 runs
without that attempt and 7 of 12 with it. In a traced run, 4 MB arrived in time on the live path, 19 MB arrived there after another copy, and 17 MB of fetch answers were duplicates.

| Cause | Fix | Test |
|---|---|---|
| A download pursued the head, although the later batches arrived anyway | Each download of a subscribed validator has a final height. The live path then gets twice its duration, and more while it gains (`chain/live_path.rs`) | `steady_lag_ends_with_a_subscription_a_final_download_and_fetches` |
| Queued batches were fetched after 40 ms and downloaded after 300 ms | A *bypassed* validator fetches only below the newest held batch of a lane, until the lane and the head stand still | `queued_batches_after_a_download_are_neither_fetched_nor_downloaded` |
| Late answers were requested again from three holders. With 31 validators they kept arriving for 20 s. An open view also ended the pause of fetches | A bypassed validator waits 1 s for an answer, uses a quarter of the fetch window, and keeps its pause | `lost_batch_after_a_download_is_fetched_at_once_and_repeated_slowly` |
| By a model-made review of the fix: after one download, a voter at the head fetched slowly in open views too, which restored a cause of [K5](bug-k5-lost-draws.md) | In an open view only a validator that is behind is bypassed | `batch_after_a_download_is_fetched_at_once_only_in_an_open_view` |
| One voter with a late head made all returning validators subscribe 12 s behind, which overloaded the voters | The recent heads of f + 1 of the q voters show that the ledger commits | `late_head_of_one_peer_causes_no_early_subscription` |
| The lag of the imports stayed above the 2 s at which a validator subscribes | It also subscribes at twice that, once the lag has not fallen for 8 s | The first test |

## The download

| Cause | Fix | Test |
|---|---|---|
| The next session started only after the last import, and one late chunk stopped the download after three ranges | It waits for a higher target while any range is in flight, and allows eight short ranges | `catch_up/tests/pipelining.rs` |
| Up to 128 requests queued for 10 s, mostly at the one source without a backlog | The requests in flight follow the arrivals of the last 2 s. A backlog includes what the queued requests will take | `the_requests_in_flight_follow_the_recent_arrivals`, `the_only_source_without_a_backlog_does_not_get_all_requests_of_a_range` |
| Voters with full uplinks shrank the window to four chunks, and raised the hedge delay to 16 s | Neither happens while a quarter of the sources are fast | `slow_sources_beside_a_fast_one_change_neither_the_window_nor_the_hedge_delay` |
| K1000: a source that hung and a group member that waited for it counted as f + 1 slow sources, so no request became overdue for 256 s | Shared requests are no sample of the link | `a_member_that_waits_for_a_hung_source_does_not_raise_the_hedge_delay`. It made `a_member_that_hangs_is_replaced_by_a_source` time out once |
| K1001: after a set change no receipt verified in the client's set, so a chunk that is judged alone excluded its honest source | The receipt names the seal of the client's set. A source of release 0.4.0 is still dropped for the session | `a_client_in_the_previous_set_can_verify_each_chunk_of_that_set` |
| Under half of the chunks were shared: ranges were short, and a refusal sent all members to the voters | Near the head a header waits for the window. A refused chunk is asked of the members that rank next | None of its own |

## Attempts that failed

- The first fix gave only the download after a subscription a final height, and left the fetches alone. It was reverted after the failure above.
- Final heights for all downloads, without the rules for fetches, failed that test in 21 of 24 runs: the earlier pause of 30 s had hidden the fetches.
- Pausing all fetches while the head advances passed it in 24 of 24, but starved the fetches of batches that relays had dropped among 31 validators.
- Postponing the newest batches' fetches by at most 1.2 s failed it in 2 of 18, because the queue was longer.

## A simulated stall that the fix exposed

With the fix, seed 5 of `relayed_chains_with_a_full_pipeline_cause_no_stall` waited 5.30 s instead of 4.15, although no honest core downloads in that run. So the fix was withheld at first.
The colluders run the same core, and eight of them download. A build that selected the rules per validator showed that only those matter:

| New rules in | Longest wait, s |
|---|---|
| No core | 4.15 |
| The honest cores | 4.15, with an identical trace |
| All cores | 5.30, or 5.19 with the rule for open views |

The colluders' other timing thus found a stall that honest validators already had. One request waited 1.95 s at a colluder to which its client had failed over, and then for two terms of honest leaders that failed.
Their voters verified overdue batches in arrival order, behind the colluders' backlog. [K1026](bug-k1026-overdue-verifications-in-arrival-order.md) corrects that, and the test is unchanged.

## Results

The system test passes 24 of 24 runs, six at a time on four processors, and optimistic mode returns after 10 to 16 s.

The case of seven validators passed once with a debug build, in which the catch-ups took 31 and 38 s. It failed once on saturated processors: they took 66 and 80 s, and optimistic mode returned only after the load.

These are all later runs of that case, with debug builds on a shared machine. The validators return at 16 s, and the load ends at 106 s.

| Build | Cores that the validators got | Catch-ups end at, s | Result |
|---|---|---|---|
| With the fix | 1.5; 1.7; 1.7 | 142 and 144; 129 and 130; 129 and 130 | **Three failures** |
| With the fix | 3.0; 3.4; 2.7 | 50 and 53; 66 and 79; 48 and 55 | Three passes |
| Without it, beside the second of those | 3.3 | 111 and 112 | Failure |

In the last pass goodput fell to 34% for 5 s near the end, during a peak of the machine's load. We did not trace that, and ran no release build.

**Ten of 31 validators are not solved.** On links of 60 Mbit/s, 21 validators carry about 900 records of 4,400 bytes per second, and `ten_return_under_load.toml` offers 650.
We ran a debug build on virtual machines of 32 processors, whose steal time was 7 to 38% of their busy time:

| Load after the return | Caught up under load, per run | Optimistic mode under load |
|---|---|---|
| 90 s | 9, 10 | In the second run, after 44 s. It switched twice more |
| 50 s | 4, 10, 3 | In none |

Commit gaps stayed under 3.1 s. A validator that fails needs a download and fetches beside its live traffic, which with the control traffic leaves it about 1 MB/s. After 10 s it unsubscribes and tries again.
Ten subscriptions at once also overload the voters, which must then send 30 copies instead of 20, and goodput falls to about half for a few seconds.

**Cost.** For 10 s after a download on congested links, a lost last batch of a lane delays this validator by up to 1 s more. The ledger commits without it meanwhile. Throughput at peak load was not measured again.

If its round trips show no queue, a validator now fetches late batches between the downloads of a start, which can duplicate the next download. In `no_batch_is_fetched_before_or_between_the_downloads_of_a_start`
the first fetch follows the start by 2 s instead of 30, so that test is an expected failure. Its replacement covers only a link with a queue, and 11 s. A pause of all fetches is among the failed attempts above.
