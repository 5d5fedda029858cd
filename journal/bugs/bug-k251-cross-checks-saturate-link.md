# K251: the cross-checks of `audit follow` kept it from following on a slow link

**Found by.** A model-made lead, which we measured with 31 validators, a link of 2 Mbit/s and under two new records per second, over 30 s.

| Payload | Share of the link before | After | Unverified entries before | After |
|---|---|---|---|---|
| 550 B | 51% | 19% | 3 | 0 |
| 20 KB | 100% | 49% | 45 | 0 |

**Cause.** It read 17 entries from every validator every 5 s, whatever their size and the link's rate.

**Fix.** The length of the range and the interval follow the median duration of the last cross-checks. The linearizable head is still read every 5 s.

**Test.** The tests in `crates/cli/src/commands/audit/pacing.rs`, on a model of the link. All three fail with a fixed interval and length. None runs the command.

**Cost.** Where most cross-checks take over 1 s, a validator's false history is found later. The first cross-check, and that of `--once`, have the full size.
