# Where the latency of `peak.toml` goes

## Problem

The baseline had a p50 of 544 ms against a floor of 241 ms, and nobody knew where the difference went. We
assumed packet loss. A run with `loss_percent = 0` gave 497 ms, so that guess was mostly wrong.

## Method

A temporary patch wrote the wall time of each batch, verification, proposal, build, vote and commit from
the core thread of all 31 validators. A script subtracted the configured delays. All figures are single
runs of a shortened `peak.toml` (13 s at 40,000 tx/s) without loss, on 32 hardware threads with compilers
running at idle priority. That noise alone moves the p50 by up to 50 ms.

## Findings

| Finding | Change |
|---|---|
| 18% of all CPU was the kernel zeroing fresh pages, a third of it for the vote log, which wrote every byte to a new file. | A new log file overwrites a pruned one. Its thread went from 0.9 cores (3.1 on a host that had reclaimed the memory) to 0.4. |
| Each step from a proposal to its vote waited for the core's 2 ms round. | Those events end the pause. Build and fsync now take 2 ms together. |
| Every validator announced every batch to every other: 1.4 million entries a second. | In optimistic mode holders tell only the sequencer. Accept votes say the rest. |
| **Waits were serial.** A validator looked at a proposal only after accepting its parent, and then waited 20 ms for verification statements. Blocks came every 22 ms, so the backlog grew until the statements arrived: 75 to 83 ms in Tokyo, Sao Paulo and Sydney, which the unanimous rule needs. | Each proposal starts its fetches and verifications on arrival. The wait fell to 4 to 9 ms. |
| Statements cannot beat the proposal on every route. | See below. |

| State | p50 / p99, ms | Validators, cores |
|---|---|---|
| Baseline | 498 / 610 | 22.6 |
| First three changes, verifiers nearest to the sequencer | 387 / 566, and 336 / 470 on a quieter machine | 21.1, 20.6 |
| All five | 322 / 425 and 327 / 443 | 22.9, 20.8 |

## Who verifies

| Verifiers | Verifications per request | Result |
|---|---|---|
| f + 3 from the owner's index, others wait 20 ms | about 14 | Almost every block has a lane whose verifiers span the globe. |
| f + 3 nearest to the sequencer, others wait 20 ms | 13.8 | New York's batches go through London to reach Tokyo, 66 ms after the proposal. |
| **f + 2 of the densest region; the others verify at once what a proposal needs** | 21 | Chosen. It costs 1.3 to 2.3 more cores, and gains about 45 ms of p99. The others wait only while links are congested, so a saturated machine returns to 13. |

Not built: votes that do not wait for validity. If a prepare certificate had to contain f + 1 of a fixed
set of verifiers, the others could accept unverified blocks and cut their abort histories at the first
invalid one. That needs 13 verifications and no wait, about 3 cores less in this benchmark. But three slow
verifiers would delay every block, and on a validator's own machine verifying everything costs 0.2 cores.

## Tried without gain

Transparent huge pages with a 10 s purge delay, to cut TLB misses: the same CPU, twice the memory, and a
p99 of 3.3 s in the first 5 s of the burst.
