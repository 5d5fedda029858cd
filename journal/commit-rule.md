# The commit rule: unanimous only, or dual

## Problem

Aliph commits only when every validator has voted. O3 also commits on q commit votes, which doubles the votes.

## Measurements

Commit `37b1aed` casts no commit vote, and `1f92739` restores the dual rule. 31 validators on 32 hardware threads,
the `world` topology, three alternating runs, p50 / p99 in ms. All were certified with no violation.

| | Dual | Unanimous only |
|---|---|---|
| 800 tx/s | 282 to 292 / 376 to 377 | 306 to 307 / 377 to 378 |
| The same, validators' cores | 10 to 11 | 8 to 9 |
| 800 tx/s, one validator 300 ms slow | 298 to 299 / 879 to 896 | 492 to 493 / 878 to 907 |
| 40,000 tx/s | 670 / 2,636, 521 / 1,420, 624 / 1,450 | 714 / 1,180, 1,271 / 5,015, 518 / 889 |
| `slow_validator.toml`, one run: time from the fault to the abort | 16 s | 7 s |

With the slow validator, p99 is that of its own clients. At 40,000 tx/s the machine was saturated, and the spread
between runs exceeds the difference. Both `slow_validator.toml` runs missed the load schedule, so their latencies say nothing.

## Decision

The dual rule stays. It costs about 2 cores over 31 validators, gains 25 ms of p50 with no fault, and keeps one slow
validator from adding its delay to everyone's requests.
