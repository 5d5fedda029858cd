# K994: a boot's clock that was over 30 minutes ahead was not held back

**Found by** a model-made test of the fix of [K16](bug-k16-more-than-f-faults.md), on real processes.

**Symptom.** Four validators rebooted in turn into a clock that was two hours fast. None held it back, and ledger time stayed two hours ahead.

**Cause.** The status query's token follows the system clock, so peers with a correct one refused it, and no quorum answered.

**Fix.** The refusal states the peer's filtered time, which now counts as its answer.

**Test.** `test_a_boot_clock_is_held_back_although_the_peers_refuse_its_tokens` fails without the fix. The finder's script passes.

**Cost.** None.
