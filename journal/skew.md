# One member sends half of the load

## Problem

A validator sends 30 copies of its lane. Half of the peak load is 13 MB/s, so its validator would need
3.2 Gbit/s before parity, and has 1. The design's answer was that the lane refuses the excess and the SDK spills
to other validators (L5, L6). On real machines that did not work. With Zipf skew 1.0 and uplinks of about
500 Mbit/s, the lane's window reacted only to the commit delay. By then the link had dropped packets for seconds,
the validator's own votes queued behind its batches, and the ledger switched to BFT mode.

## Options

Spilling was built first, on a calculation. Commit `7f072e2` adds the other two as prototypes
(`crates/node/src/driver/dissemination.rs`). A lane uses them only while its direct copies would exceed 42% of its uplink.

- **Spilling.** The lane refuses its excess, and those clients move to other validators.
- **Relaying.** The owner sends a batch to one validator in each of four regions, in rotation, which forwards it.
- **Erasure coding, k of 31.** The owner sends each validator one Reed-Solomon shard with a Merkle proof, and each
  broadcasts its shard. The owner broadcasts its own too.

The workload is that commit's `workloads/prototypes/skew_half.toml`: the skew and geography of `skew.toml` with half the
bytes, in 5,000 tx/s of one size, over 500 Mbit/s. It does not saturate the 32 hardware threads that the 31 validators
share. Latency is p50 / p99 in ms, of the first and the last 4 s. Spilling and relaying alternated twice, and the others
ran once. Every request was certified, with no switch and no violation.

| Option | Copies that the owner sends | First 4 s | Last 4 s | Validators, cores |
|---|---|---|---|---|
| **Spilling** | 30 | 335 / 654, 331 / 618 | 330 / 630, 325 / 484 | 15.6, 11.1 |
| Relaying | 4 | 317 / 384, 310 / 377 | 330 / 390, 312 / 378 | 14.5, 13.6 |
| Erasure coding, 11 of 31 | 5.5 | 386 / 686 | 345 / 427 | 18.8 |
| Erasure coding, 21 of 31 | 2.9 | 422 / 455 | 422 / 463 | 19.8 |

**Our calculation picked the wrong winner.** We had counted a relay as one more wide-area hop. A relay in the recipients'
region is almost on their direct path, whereas a spilled client pays a whole round trip to its new validator. Relaying
has about the same p50 and 105 to 240 ms less p99. Erasure coding waits for the k-th fastest two-hop path, and turns each
batch into about 900 messages.

Spilling stays for now, because it is needed anyway for failover and the prototype is not safe to ship:

- Its regions were chosen by hand for this geography, with the busy members in London. That is its best case. A product
  must derive them from the round trips between other validators, which the owner does not know.
- Forwarded bytes have no limit and are not paced, so a faulty owner could fill a relay's uplink.
- A faulty relay costs its region a fetch for each batch that it drops. That was not measured.

Relaying is the design to finish if one member's load regularly exceeds its lane's rate.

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
