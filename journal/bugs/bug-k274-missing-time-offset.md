# K274: a rebuilt validator without `ledger_time_offset_s` looked healthy

**Found by.** The model-made operations test.

**Symptom.** After the runbook for a lost disk, `/readyz` and `doctor` passed a validator that refused every new
timestamp. One more crash halted four validators.

**Cause.** The runbook omitted the setting, and no check compared the clocks that validators use for blocks.

**Fix.** The runbook restores it. A validator whose block clock is over 10 s outside the range of its peers' is not
ready, whether its clock or the setting is the cause. It does not adopt its peers' offset, because the bound by the own
clock is what keeps ledger time right when f + 1 others are wrong.

**Test.** `test_a_validator_with_another_ledger_time_offset_is_not_ready`, which fails without the fix. The script and
its control pass.

**Cost.** A load balancer leaves a validator with a wrong clock, although that still serves reads.
