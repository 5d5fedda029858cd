# The first runs on 31 machines

## Setup

31 validators on 4-core virtual machines with their own disks, and eight load machines, one per site. MTU 1500,
the round trips of `world.toml`, 2,000 clients with no skew, and 50 auditors limited to 10 Mbit/s each. Traffic
passes through a tunnel that runs on the same cores, and processors differ between machines. Every run started
on an empty ledger, and none had a violation. `thousand-machines.md` covers the later runs.

## What went wrong

| Observation | Cause | Change |
|---|---|---|
| With skew 1.0: a switch, and a p99 of 3.9 s | The busiest validator overran its uplink | Pacing and early refusals (`skew.md`) |
| After a power loss on all 31 at 30,000 tx/s, goodput stayed near 5,000 tx/s for 14 s, and the p99 was 28 s | Every lane sent its clients' backlog at once. The tunnels dropped it, and the links fell back to TCP | The same pacing. Goodput passed 30,000 tx/s 2 s after the restart, and the p99 was 10 s for an outage of 5 s. That run also had 1% loss, a newer build and a shorter ledger |
| The ledger carried 60,000 tx/s, but only 42,000 to 50,000 when offered more, with a switch at 100,000 | The tunnel's transmit queue dropped packets from about 500 Mbit/s, with processors 64% busy | None beyond pacing. This run preceded it and was not repeated |
| The partition run was invalid: its p99 schedule lag was 417 ms | Not isolated. The load machines had 2 or 4 cores and 20% steal time | None. It needs larger load machines |
| One machine vanished during a run | Unknown; its logs went with it. No other validator exceeded 1.1 GB | None. The run counts as failed, because that ledger could not be checked |

## Left alone

- A validator's memory reached 1.66 GB in the collapse above, and 1.01 GB during a catch-up.
- After an outage the p99 stays near 800 ms for about 15 s. We assume that clients have not yet returned to their
  own validators.
- Under load the median of every site is 65 to 90 ms above its floor. At 10 tx/s the overall median is 44 ms
  lower. The tunnel's share of this was not measured.
- After a power loss nearly every validator keeps the torn end of its ledger in `discarded/`, with a warning.
- The return to optimistic mode came 25 to 41 s after a minority's partition or power loss had ended.

## Merging histories

Copying 31 ledgers to one machine would move 100 GB for three minutes of load. So each machine verifies its own
ledger and sends the header hashes, and the checker reads the entries of one local ledger. Each load machine computes
the whole schedule and keeps its part, so the machines need only a common start time.
