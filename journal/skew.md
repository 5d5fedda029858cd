# One member sends half of the load

## Problem

A validator sends 30 copies of its lane. Half of the peak load is 13 MB/s, so its validator would need
3.2 Gbit/s before parity, and has 1. The design's answer was that the lane refuses the excess and the SDK spills
to other validators (L5, L6). On real machines that did not work. With Zipf skew 1.0 and uplinks of about
500 Mbit/s, the lane's window reacted only to the commit delay. By then the link had dropped packets for seconds,
the validator's own votes queued behind its batches, and the ledger switched to BFT mode.

## Options

| Option | Uplink of the busy validator | Uplink of the others | Added delay | Built |
|---|---|---|---|---|
| **Spill clients to other validators** | What is configured | 100 Mbit/s more on average | The round trip to the other validator, for the spilled requests only | Yes |
| Relay whole batches through 6 peers | 630 Mbit/s | 420 Mbit/s more on each relay | One hop for all of the member's requests. A faulty relay costs five validators a fetch | No |
| Erasure coding, 11 of 31, and an echo | 290 Mbit/s | 280 Mbit/s more on each | The eleventh fastest two-hop path, a Merkle proof per shard, and decoding everywhere | No |

The figures are calculated, for a member with 20,000 tx/s. Both unbuilt options add a wide-area hop before any
validator can vote, and erasure coding moves 2.8 times the bytes. Spilling adds a hop too, but a short one while
the nearby validators have room, and it is needed anyway for failover.

## Making spilling work

One run each. Latency is p50 / p99 in ms at a sustained 40,000 tx/s.

| Admission | 31 machines, skew 1.0, about 500 Mbit/s | One machine, `skew.toml` |
|---|---|---|
| The window alone | 636 / 3,913, one switch, 1,480 fallbacks to TCP | Not run |
| A token bucket of 80 ms that refuses all of the excess | Not run | 1,305 / 9,121 (the generator missed its schedule) |
| **Paced batches, a queue of 500 ms, and early refusals** | **396 / 976**, no switch, no fallback | **480 / 777**, no switch |

The single machine was saturated, and other work ran on it, so that column mostly measures its CPU.

The bucket failed for a reason that we had not foreseen. A refused client collects a backlog while it connects
elsewhere, and sends it at once. That overflows the next bucket, so it is refused again, with a longer backoff
and a larger backlog. The chosen design absorbs such a burst:

- The lane sends at 60% of `uplink_mbit_s`, so the link itself never queues.
- While requests wait for that, a fraction proportional to the wait is refused, as in random early detection.
  One refusal moves one client, which leaves with no backlog.
- Only the member with the most bytes in the lane is refused early, so a flood does not displace the others.
- A lane above 70% of its rate is busy. Hints skip it, and its own clients do not return to it.

Pacing also bounds the burst after an outage; see `real-machines.md`.

## Limits

The link's speed is configured, not measured. Round trips show a full uplink only after it has queued, and they
also rise when processors are saturated. With too high a setting the behavior is that of the first row.
