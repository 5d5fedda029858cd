# The soak workload and its trend

## Problem

A leak of memory or file descriptors shows only after hours, and only across mode switches and faults. The workload
schema could repeat one fault but not vary it, and a timeline of 7,200 seconds shows no trend to a reader.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Random faults | 119 tables written by a script; independent draws; draws without replacement | The last. With independent draws a seed could omit a kind, or give too few switches |
| The trend | A fitted slope; means per window; medians per window | Medians of twelve windows. Caches fill during the first bursts, which gives any fit a slope, and one burst or pause moves a mean |
| Byzantine targets | Random; fixed | One fixed validator. The checker skips the ledger of any validator that was ever Byzantine, so random targets would leave few to check |
| Restarts | | 3 of the 14 kinds, because a restart hides a leak |

## Rehearsals

One run each, with seven validators on tmpfs, on a machine that was also compiling. All passed the checker.

| Length | Bursts | Faults | Switches | Largest RSS by window, MB | File descriptors |
|---|---|---|---|---|---|
| 558 s | 12 of 5 s at 3,000 tx/s | 28 | 20 | 42, 82, 101, 124, 151, 173, 158, 192, 189, 192, 191, 191 | 94, then 117 to 125 |
| 1,170 s | 12 of 40 s at 2,000 tx/s | 37 | 26 | 44, 165, 190, 191, 192, 196, 195, 209, 208, 204, 195, 191 | 96, then 119 to 143, and 132 at the end |
| 318 s, at the later commit `ed3a4a3` | 12 of 5 s at 3,000 tx/s | 17 | 14 | 39, 80, 109, 125, 133, 146, 163, 223, 172, 180, 184, 182 | 94, then 110 to 132 |

The first run looked like a leak for over half of its length. The second had five times the records and reached the
same level after the same 100 MB of ledger, so the growth is in bounded caches, such as the 48 MiB of recent batches.
The file descriptors rose and then fell. We assume that they follow the index runs until their merge, and did not
list them. The median latency alternates between about 65 ms in optimistic mode and 100 ms in BFT mode.

A validator stored 810 bytes per record and 130 MB of vote log, which gives the 2.2 GB in `soak.toml`.

Compression changes one thing: the backoffs of S4 decay in real time, so with a fault every 30 s a BFT epoch lasted up
to 150 s and covered several faults.

## The full run

`soak.toml` ran at e06d4d9, with a high priority, on a machine whose load average reached 440. All 2,472,335 requests were certified
through 119 faults and 118 switches, with no violation. The run is invalid for a p99 schedule lag of 404 ms, so it must be repeated alone.

| Median per ten minutes | Values |
|---|---|
| Largest RSS, MB | 89, 283, 318, 560, 560, 367, 414, 475, 473, 474, 532, 457 |
| File descriptors | 221, 261, 284, 319, 297, 304, 292, 298, 327, 300, 304, 291 |
| p50, ms | 255, 257, 258, 261, 260, 259, 263, 261, 291, 261, 286, 260 |
| Cores of all validators | 5.1, 5.2, 5.7, 5.7, 5.9, 5.9, 6.1, 6.0, 6.8, 6.7, 7.4, 7.2 |

The processor time at 10 tx/s rose by 40%, and we did not find out why. The bursts had a p99 of 0.8 to 15 s.
