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
| **The leader and f + 1 of the densest region; the others verify at once what a proposal needs** | 21 | Chosen. It costs 1.3 to 2.3 more cores, and gains about 45 ms of p99. The others wait only while links are congested, so a saturated machine returns to 13. |

Not built: votes that do not wait for validity. If a prepare certificate had to contain f + 1 of a fixed
set of verifiers, the others could accept unverified blocks and cut their abort histories at the first
invalid one. That needs 13 verifications and no wait, about 3 cores less in this benchmark. But three slow
verifiers would delay every block, and on a validator's own machine verifying everything costs 0.2 cores.

## Tried without gain

Transparent huge pages with a 10 s purge delay, to cut TLB misses: the same CPU, twice the memory, and a
p99 of 3.3 s in the first 5 s of the burst.

## After the datagram transport

The same shortened workload, now with its 0.1% loss and with other work paused. The host's speed varies
by 10% from minute to minute, and the machine is 90 to 97% busy, so one binary gave 326 / 423 ms and
465 / 672 ms within ten minutes. The API threads' CPU, which no change below affects, shows the host's
speed in each run.

| Variant | API, cores | Transport | Verification | p50 / p99, ms |
|---|---|---|---|---|
| Baseline commit | 3.0 | 7.5 | 4.7 | 502 / 597 |
| Pacing 20 ms | 3.3 | 8.0 | 6.3 | 326 / 423 |
| Pacing 30 ms, longer rounds, 10 ms wait for statements | 3.6 | 6.6 | 5.7 | 345 / 452 |
| Pacing 20 ms, longer rounds, 12 ms wait | 3.9 | 7.4 | 6.2 | 408 / 516 |
| Pacing 40 ms, longer rounds | 3.9 | 7.2 | 7.0 | 420 / 570 |
| Pacing 20 ms | 3.7 | 8.1 | 7.0 | 436 / 653 |
| The same with parity shared across a broadcast, and encryption into a reused buffer | 3.8 | 7.7 | 7.0 | 376 / 480 |

- **Wrong guess, again:** that fewer packets would free the processors. Doubling the pacing interval
  saves about a tenth of the transport's time. Its cost is per byte and per datagram, and the profile is
  flat: after SHA-256 (0.7 cores) no function has 0.4. So congestion now first lengthens the wait for
  statements, which removes verifications, and delays commit votes, which cost 14 ms, only above 45 ms.
- **Wrong guess:** that one hot thread caused the tail. The busiest uses 0.43 cores. The busiest
  validator's threads simply wait longest in the run queue.
- Pinning validators to groups of four processors gave nothing (583 against 526 to 539 ms). `SCHED_BATCH`
  gave 466 ms in one run, which is within the noise.
- Verifier ranks first used the median round trip. Under load that scattered the verifiers over five
  sites and doubled the wait for statements. They now use the minimum.

One run's stages, in ms, at a p50 of 366: a batch waits about 13 at its ingress, is 6.6 late at the
sequencer, is verified in 5.3 and waits 16 for a proposal. That is 5.2 late at a voter, which waits 4 to 18
for validity, builds in 2.8 and syncs in 1.5. The commit vote leaves 15.6 after its quorum was due, and the
commit follows 7 after the votes were. Each of these steps takes under 3 ms on an idle machine, except the
two pacing waits: at 10 tx/s the p50 is 259 ms.

## Open

- A stronger response to queueing is worse. On 27 processors, a pacing interval that adds 8 or 20 times the
  queueing delay above 3 ms gave 415 / 570 and 464 / 650, against 375 / 493.
- The load curve does not fit the conclusion above that the cost is per byte. The validators use 13.9 cores at
  1,000 tx/s, 21.6 at 10,000 and 25.1 at 40,000, so much of it does not depend on the load. Wake-ups of
  idle virtual processors are the suspect. Profile at 10,000 tx/s next, where saturation hides nothing.
- The full `peak.toml` gave 389 / 521 at commit b5ad420, and the baseline's code 622 / 1,225 on the same machine two
  hours earlier, on its first run there. They were not alternated.
