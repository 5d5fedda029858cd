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

## Fewer statements, and a generator that is not starved

The host's speed dominates single runs. The auditors' threads do fixed work, so their CPU measures it: one binary
gave a p50 of 330, 366 and 392 ms when they took 0.76, 0.80 and 0.87 cores. Each row is a 6 s run at peak, and only
rows at a similar host speed can be compared.

| Change | Auditors, cores | `peak.toml` | `uniform.toml` | Kept |
|---|---|---|---|---|
| Before | 0.89, 0.88 | 376 / 502, 426 / 608 (26 processors) | | |
| Only designated verifiers send statements; longer verification rounds under congestion; a link's task does not poll its idle TCP stream; validators run below the generator's priority | 0.59, 0.78, 0.76 | 295 / 393, 325 / 428, 345 / 447 | 258 / 317 | Yes. Not timed apart |
| Wait 15 ms for statements | | | 227 / 267, and 1.3 cores less | As the last row |
| Verify on receipt in lanes whose statements are late | 0.78, 0.80 | 330 / 431, 366 / 467 | 251 / 313 | Yes |
| The same, and wait up to 12 ms in proportion to the block's size | 0.80 | 352 / 450 | 224 / 262 | Yes |

On uniform links the statements arrive a few milliseconds after the proposal, so everyone verified everything for
nothing. On `world` links some lanes' statements are 66 ms late, so waiting for them cost the wait and then the
verification. Each lane now keeps the average lateness of its statements.

The generator's eight threads each need 0.4 cores, twice as much as most validator threads. At equal priority they
were the first to starve: that added to the measured latency, and made runs invalid.

## Tried without gain, again

- **Wake-ups were the wrong suspect.** The validators use 13.9 cores at 1,000 tx/s and 21.6 at 10,000, so most of
  the cost does not depend on the load. But waking the transport, API and generator threads at most every 2 ms left
  the transport at 8.0 times the auditors' CPU, against 7.5. A saturated machine batches by itself.
- Those intervals together with rounds of 5 ms (core) and 12 ms (verification) saved 2 cores on a fast host, and
  cost 27 ms.
- A scheduler slice of 0.3 or 0.7 ms for the latency-critical threads: 335 and 331 ms, against 330 to 345.
- A pacing interval from 12 ms: 458 / 598 on a slow host.
- A pacing interval that adds 8 or 20 times the queueing delay above 3 ms: 415 / 570 and 464 / 650, against
  375 / 493.

## The limit

At peak the machine is 86 to 91% busy, and the profile is flat. Of 29 busy hardware threads, signatures take 5.5,
SHA-256 1.7, AES-GCM and parity 0.8, and the kernel's sockets, copies and wake-ups about 7. Most of the rest is cache
and TLB misses: 31 processes of six busy threads share one 32 MB cache under nested paging, and one look-up in a map
of 2,000 keys costs 1.6 us. So the p50 target and the 14 cores of `uniform.toml` are out of reach on this machine
with all-to-all votes and lanes. With a machine per validator, each uses 1.1 cores.

## A feedback loop that the fast machine hid

The first alternated comparison with the baseline ran on processors without AVX-512 IFMA, and the current code lost:
33,000 tx/s, a p99 of 21 to 28 s and a switch in every run of `peak.toml`, against 40,100 tx/s and 1.4 to 1.9 s. Every
change above had been judged on a machine where a signature costs a third as much.

When the verifiers are busy, their statements are late in every lane. Then everyone verified everything on receipt,
which made the statements later still. One 7 s run each:

| Variant | Goodput, tx/s | p50 / p99, ms | Switch | Verification, cores |
|---|---|---|---|---|
| As above, as the machine's first run | 24,546 | 6,501 / 12,714 | Yes | 11.3 |
| Links on TCP | 32,285 | 2,194 / 7,071 | Yes | 15.6 |
| Validators at the generator's priority | 38,352 | 2,046 / 6,048 | Yes | 14.1 |
| No verification on receipt in late lanes | 35,156 | 1,403 / 6,617 | No | 14.2 |
| **That, and a wait of 8 times the queueing margin instead of 2** | 39,450 | 744 / 1,824 | No | 13.0 |
| The last, on TCP | 38,305 | 1,407 / 5,980 | No | 11.6 |

The bold variant now applies above a margin of 25 ms. That threshold was chosen, not tuned. BFT mode waits 4 times the
margin: with 8, a script in which a link suddenly becomes 300 ms slower lost every view, because that also looks like queueing. Signatures still take 13
cores there, so the next gain on such machines is a faster AVX2 batch verifier, or votes that do not wait for validity.

**It was not enough.** Over the full `peak.toml`, three alternated runs gave 35,700 to 37,200 tx/s and a p99 of 12 to
18 s, and each switched to BFT mode within 11 s of the burst, twice with `ValidatorStalled` of the busiest validator.
The baseline held 40,000 tx/s in two of three. The short run had hidden that. Not yet isolated: the lower priority of
validators, the 25 ms threshold, the shorter wait in BFT mode, and what datagrams and receipts cost since the baseline.
