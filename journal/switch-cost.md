# What a flapping or slow validator costs the clients

## Problem

`flapping_peak.toml` had a p99 of 2,630 ms against 1,573 ms with `--mode bft`, and `slow_validator.toml` about 2.2 s
in both modes. We separated the causes with per-second timelines of shortened runs, and with 31 simulated validators
on the `world` links, where processors do not saturate.

| Cause | Evidence | Change |
|---|---|---|
| The stall before the abort | None: q commit votes go on committing, at 460 ms at worst instead of 380 | None |
| The handover | Simulated worst latency 1,160 ms. At peak it passed the SDK's 1.2 s timeout, so every client probed | H4 |
| The ledger check before the return (S1) | All validators re-read 600 MB at once. 29 cores, and a p99 of 8 s until the run ended | `check-pacing.md` |
| The paused validator's own clients | 2.3 to 3 s for timeout, probe and grace period, in either mode | None |
| The slow validator's own clients | A quarter of the load pays the added delay twice | L7 |

We expected the handover to be the largest cost. The ledger check was.

## The handover

An open view costs a collection of proposals, holds only 512 KiB per lane, and nothing is pipelined on it. All of
that protects against a faulty leader, but after a voter's stall the sequencer has just been committing.

| Option | Verdict |
|---|---|
| No abort while commits continue | The design requires the switch, and the backoff of S4 derives from it |
| The sequencer leads the whole first term | The schedule must follow from the ledger, which would have to keep the last sequencer |
| **The sequencer leads view 1 only** | Chosen. A handover block names no failed leader, so validators need not agree on who leads that view |

A faulty sequencer can provoke such an abort through an accomplice. It gains no time, because the view ends when the
aborted epoch's progress timeout would have.

H4 alone lowered the simulated worst latency from 1,160 to 760 ms; BFT mode without a switch has 600 ms. With H4 and
check pacing, one 34 s run at peak had a p99 of 1,082 ms instead of 6,944 ms, and 791 ms instead of 2,286 ms in the
second of the abort. The first of those two runs was invalid, because the generator missed its schedule.

## The slow ingress

Its clients cannot know that other validators are faster, but the validator can: heartbeats report quorum round
trips. It refuses only while its round trips are also above their own unloaded values. Otherwise a distant member
could never use its own validator. The unloaded value drifts by 2.5 ms per second, so a permanent change ends the
refusals after some minutes.

In one run whose added delay rose to 600 ms in 20 s, the p99 per second fell from 1.4 s to 0.7 s after the refusals began.

## Open

That run also had a `BatchDelayed` abort 2.5 s after the faults began, with latencies of 3 s. A second run, whose
sequencer had no fault, had none. A third, with the slow disk on the sequencer, had latencies of 3 s again, but was
invalid. The likely cause is the rotation of the vote log, which takes several fsyncs in a row, every 2 s at peak.
A sequencer could resign when its fsyncs are slow, but it cannot tell its own disk from overload on all disks
unless heartbeats report that latency. Not built.
