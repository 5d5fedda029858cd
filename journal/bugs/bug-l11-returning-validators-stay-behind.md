# L11: returning validators stay behind under load (open)

**The fix below is reverted,** and kept as [a patch](bug-l11-catch-up-under-load.patch). With it, `test_optimistic_mode_returns_on_a_link_with_three_times_the_load` passed once and failed once:
BFT mode lasted over 60 s after the restart. That failure is not traced, and the fix is only its likeliest cause. The two expected failures in `catch_up/tests/pipelining.rs` are back.

**Found by.** A model-made load test: two of seven validators return after 10 s, while the load takes 54% of each link. They stayed 3 to 9 s behind until the load ended.

**Causes,** from a log of each chunk and range of that case on real processes. Each one showed only after the previous ones were fixed.

| Cause | Fix |
|---|---|
| A session ended at its target, and the next started only after the last import. One late chunk stopped the download after three ranges, however short | It waits for a higher target while any range is in flight, and allows eight ranges within the bytes of three full ones |
| The window grew to 128 chunks while it was unused. The only source without a backlog then got all requests of a range, and took up to 9 s for them, while the link was idle | The window grows only while it is used. A source's backlog includes what its queued requests will take. While the window is mostly unused, a chunk is repeated after four times the fastest source's latency. A member of the group that exceeds its target latency is bypassed |
| The lag of the imports stayed above the 2 s at which a validator subscribes | It also subscribes at twice that, once the lag has not fallen for 8 s |
| After the subscription the download still pursued the head, with the third of the link that the live traffic leaves. It went on for 14 s after the validator was current | The core names a final target, which also limits the last range. The session ends if the core commits a range first |
| Five lost batches stopped the build of the stored blocks, because fetches pause during a download | After the final target nothing is downloaded and fetches resume, while the head advances |

With only the first fix the case still failed: the validators caught up 4 s after the load's end.

A chunk whose receipt names a later validator set was logged as wrong. It still ends the use of that source for the session, but is now logged as what it is.

**Tests.** `steady_lag_ends_with_a_subscription_a_final_download_and_fetches`, the three in `catch_up/tests/pipelining.rs`, and three of `SourceSelector`.

The case passes in 3 of 3 runs on an idle machine, in which the catch-ups end 21 to 24 s after the return.

**What remains.** Ten of 31 validators that return to links of 60 Mbit/s still catch up only after the load: in 100 s if that takes 55% of the links, and in 136 s at 70%. Commit gaps stay under 1.8 s.
That was not traced, and has no expected failure, because the simulator has only a model of the download. The last phase needs spare bandwidth: a gap of 3 s takes 3 s × load / (link − load), and a lane stores 768 batches. If that takes over about 9 s, the validator unsubscribes and tries again.
On processors that other work saturates, the download of that case was slower than the ledger's growth.

**Cost.** Near the head, an overdue chunk is downloaded twice sooner. While the two validators were subscribed, the p99 of the case rose from 0.8 s to 1.9 s, because the voters then send them batches too.
