# L11: returning validators stay behind under load (open)

**Found by.** A model-made load test: two of seven validators return after 10 s, while the load takes 54% of each link. They stay 3 to 9 s behind until the load ends.

**Cause.** By that test's logs and by reading: `Client::schedule_downloads` returns at its target, and the next session starts only after the last import. The link idles for a part of each session, which thus
takes as long as the ledger needs to grow by as much. The lag never falls to the 2 s at which the validator subscribes. One late chunk also stops the download after three ranges, however short they are.

**Tests.** `a_raised_target_is_downloaded_before_the_import_of_earlier_ranges` and the restored `a_late_chunk_does_not_stop_the_download_of_later_ranges` are expected failures.

## A fix that is not merged

[The patch](bug-l11-open-pipeline.patch) waits for a higher target while any range is in flight. It allows eight ranges, within the bytes of three full ones; an earlier change to eight full ones exceeded the memory bound.
Both tests and the other unit tests of catch-up pass with it.

**It is not shown to fix the case.** The machine had a load average of 110 to 200 on 32 cores. There the download reached only 2.5 to 3.4 MB/s of the link's 7.5, with and without the patch, which is below
the ledger's growth. So no run reached the short sessions of the case. The probable reason is that an emulated stream may queue only 4 ms ahead (`emulation/delay_line.rs`), so late threads lose bandwidth.
A quarter of the load on a quarter of the link overloaded the ledger, and showed nothing.

| Before merging | Why |
|---|---|
| Run the case on an idle machine | If the lag settles above 2 s, `compute_stage` must also subscribe once the lag stops falling |
| `a_paused_validator_keeps_memory_bounded_everywhere` | It was not run |
| `goodput_holds_when_validators_return_to_slow_links`, `test_catch_up_under_load.py` and `test_slow_catch_up.py` | They were not run. A subscribed validator's download now duplicates live traffic without pauses |
