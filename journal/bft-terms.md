# BFT mode: a leader per view, or a pipelined term

## Problem

With a leader per view, `peak.toml --mode bft` had 510 / 712 ms (p50 / p99) at 10 tx/s and 687 / 1,034 ms at peak.
A batch waited for a quorum to hold it, and then for the next view.

## Floors

Propagation only, on the `world` topology:

| Design | All leaders | The 21 best placed |
|---|---|---|
| A leader per view, available batches | 485 / 680 | 464 / 614 |
| A leader per view, batches on receipt | 388 / 600 | 367 / 542 |
| A pipelined term, batches on receipt | 320 / 452 | 275 / 448 |

Placement was not built. It gains 45 ms at p50 and nothing at p99, and needs agreed round trips that a faulty
leader cannot use to choose its successor.

## Measurements

Both designs are one code: `TermLength::new(1)` is a leader per view. Commit `1f92739`, 31 validators on 32
hardware threads, three alternating runs of a shortened `peak.toml`, all certified with no violation:

| | Terms of 128 views | A leader per view |
|---|---|---|
| 800 tx/s, p50 | 410, 295, 364 | 421, 434, 443 |
| 800 tx/s, p99 | 561, 477, 492 | 675, 689, 682 |
| 800 tx/s, validators' cores | 10 to 11 | 6 |
| 40,000 tx/s, p50 | 699, 600, 545 | 665, 635, 638 |
| 40,000 tx/s, p99 | 2,992, 1,474, 965 | 965, 913, 929 |
| 40,000 tx/s, validators' cores | 28 | 26 to 27 |

Ordering on receipt alone gains about 80 ms of p50 (518 to 434, at different low loads), and pipelining about 70 more.
A run of 8 s sees only three leaders, which explains the spread.

We expected pipelining to win at peak too. It loses there at p99: it casts up to eight times as many votes, and the machine
is saturated. We kept terms, because the consortium's validators do not share one machine and almost every hour is calm,
and made the leader add up to 100 ms between blocks under congestion. **That last change has no valid measurement**:
the machine that was to measure it missed its load schedule in either mode. The target of 560 / 900 at peak is not met.

## What terms required

- A nullification covers the rest of its term. Otherwise each pipelined view would need its own round, and an
  open view could already hold notarize votes.
- A validator that gave up may finalize again after a finalization. Otherwise premature timeouts of different
  validators add up over 128 views.
- A rejoined validator votes notarize only from the next term, because its lost votes may be ahead of the Rejoin's view.
- The simulator's init order failed at once, correctly: a faulty leader can lead a minority along a dead chain. It now
  applies to a pipelined vote once that head could be notarized. `docs/protocol.md` has the argument, and the model checks it.
- A faulty leader that stays under the timeouts now delays 128 views in a row instead of one.
