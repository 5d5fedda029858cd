# K1053: the console blamed healthy validators for the wait for optimistic mode

**Found by** a model-made test of release 0.5.0 in a browser: pause validator 2 of an idle devnet for 20 s.

**Cause.** The console took the blockers from the status with the median height. On an idle ledger all heights are equal, so that was validator 2,
whose observation of itself can end first. It then reports that no peer has signed a recent Match, while those wait for it.

**Fix.** `status` and the console share `count_blockers`, and both give the number of reporters. Counting alone would still put a healthy validator into the console's sentence, as its second reason.
So that has only blockers that over a third of the statuses report, which is the share that can deny a quorum of Ready statements, and those that a validator reports about itself. The others are under "more".
A majority was the other option, but it would omit a blocker that 12 of 31 validators report.

**Tests.** Those of `mode_reasons.rs`, and in `system_tests/test_console.py` `test_blockers_are_counted_over_all_statuses` and `test_an_unconfirmed_blocker_is_not_given_as_the_reason`. Both fail without the fix.

**Seen in Chromium.** After a pause of 20 s, the sentence named only the paused validator, while that one reported three peers. Release 0.5.0 gave the same statuses when validator 0 was paused.
Its median was another validator in that run, so the wrong sentence itself was not seen again.
