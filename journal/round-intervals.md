# Pauses between rounds

## Problem

The verifier let jobs accumulate for 6 ms and the core for 2 ms, also on idle processors. Shorter fixed pauses had been tried, and
cost 8 or 9 cores over 31 validators together with shorter batch intervals.

## Option

The next round starts after four times the duration of the last one, at most after the old interval. A thread that is over a quarter
busy behaves as before, and no shorter pause can make it busier than that.

Four validators, a round trip of 40 ms and 3,000 tx/s for 10 s. The machine was oversubscribed, so the variants ran at the same time,
three times. Each row adds to the one above. The builds had no link-time optimization, which raises every CPU figure.

| Variant | p50, ms | p99, ms | Validators, cores |
|---|---|---|---|
| Fixed pauses | 102.2, 99.3, 89.2 | 157, 149, 112 | 1.3, 1.7, 1.9 |
| **The verifier's follows its rounds** | 101.7, 96.3, 85.6 | 224, 148, 108 | 1.5, 1.8, 2.0 |
| The core's too | 99.4, 93.2, 83.0 | 194, 144, 103 | 1.6, 2.0, 2.3 |

Seven validators on `seven.toml` at 10,000 tx/s, alternated, with twice as many runnable threads as processors and the earlier flow
control. The sequencer differs between runs.

| Variant | p50, ms |
|---|---|
| Fixed pauses | 107, 156, 165 |
| **The verifier's follows its rounds** | 104, 128, 103 |
| The core's too | 172, 175, 217 |

## Decision

Only the verifier changes. We expected the rule to suit both threads, but the core's 3 ms of gain became a loss when processors were
short. We assume that its rounds are too brief to be preempted, so that their duration does not show the contention, while each
further wake-up waits in the run queue. On 31 machines at peak the processors are 75% busy, which is nearer to that case. Neither
variant was measured on a quiet machine.
