# A stage trace in the product

## Problem

`latency-breakdown.md` needed a temporary patch and the clocks of one machine. On separate machines, 125 ms of the p99 above the floor
was waiting that had no owner.

## Options

| Option | Assessment |
|---|---|
| Timestamps in each request or batch | They need synchronized clocks and a new wire format. Not built |
| Timers in the core | It has one time per round, so it sees neither its own queue nor its own work. Not built |
| A histogram sample for each request in the API | Built first, for three stages. Its cost grows with requests, so one request per verification job is now sampled |
| **The driver observes the core's events and actions** | Chosen. The core is unchanged, and each duration is on one clock |

## Check

4 validators on loopback at 50,000 tx/s, one run, means in ms. The ingress stages were 0.04 (queue), 8.0 (verification), 5.8 (batch),
19.4 (proposal), 11.6 (commit), 1.5 (append) and 1.9 (reply). They add up to 48.3, and the clients measured a p50 of 50.6.

Samples are jobs, batches and blocks, not requests. A burst makes those larger, so the histograms understate its share of the tail.
`Histogram::observe` is 0.8 to 1.3% of the `core` thread. The whole trace was not timed against its parent.
