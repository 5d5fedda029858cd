# K268: `audit follow --once` silently skipped a validator

**Found by** the model-made client test, by reading.

**Symptom.** A validator that served false history, and whose first responses failed, was not found. The command printed only "verified".

**Cause.** Its last cross-check was that of the endless audit, which ignores a refusal, lag or a timeout of 5 s because another round follows.

**Fix.** It repeats each validator's cross-check for a third of `--timeout-s`, and keeps a response that is arriving. It then names each validator
that it has not checked, with the cause. The exit status stays 0, because the entries are verified and the command must work while f validators are down.
The periodic cross-checks no longer run with `--once`: on a slow link their responses made every final one time out. A long transfer that fails is repeated once, with one entry.

A further model-made client test found three faults in that fix:

- One validator that sent 6 KB/s held the command for 90 s. The last f cross-checks now get at most three times as long as the others, and that case takes 10 s.
- A removal during the retries shifted the indexes, so the next validator's answer counted. Each attempt now resolves the member's name, as in `audit compare`.
- The notice could replace "verified N entries" as the last line of standard output, which scripts read. It now goes to standard error, where both older tests now look for it.

**Test.** `test_a_single_audit_repeats_a_failed_cross_check_or_names_the_validator` fails without the fix, and
`test_a_single_audit_cross_checks_every_validator_over_a_slow_link` with the periodic cross-checks.
`test_a_single_audit_does_not_wait_for_one_slow_validator` and `test_a_single_audit_follows_a_member_whose_index_shifts` fail without the later fixes.

**Cost.** While a validator is down the command takes 10 s longer. On a slow link it waits for up to 17 entries from each validator: 46 s instead of 13 s with 13 validators, records of 200 KB and 2 Mbit/s.
There, up to f validators whose random ranges are much larger than the others' can be named as not cross-checked.

[linearizable-reads.md](../linearizable-reads.md) replaces this decision.
