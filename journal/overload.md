# Overload without a switch

## Problem

`saturation.toml` peaked at 72,000 tx/s, switched to BFT mode at 120,000 offered, and fell to 16,800 at
240,000. One run filled 97 GB of tmpfs and was killed: each vote log held 1 GB.

The cause was depth. Each lane could hold 16 MiB, which is 680,000 requests in all and 7 s of work, and
every validator kept each of those bytes in memory and in its log. The only signal was a flag, "the oldest
batch was too old at the last commit", which admitted everything or nothing. Refused clients then opened
connections to other validators, which were just as full.

## Options

| Option | Verdict |
|---|---|
| Longer A1 timeouts under congestion | Already there, and not enough: the queue grew faster than the timeouts. |
| A smaller fixed window | It must hold 2.4 MB for the busiest lane of `peak.toml`, and the backlog of a switch. 31 such lanes are still seconds of work on a small machine. |
| Refuse sooner | On paper: a refusal costs the client and the API thread as much as an admission, so a short stall at normal load would start a storm. |
| **Limit what a lane sends by its commit delay, and queue at the ingress** | Chosen. A request that waits at its ingress costs memory once and does not look like a slow sequencer. |

Clients needed a matching change. Heartbeats now say whether a lane is more than half full. A hint names
only lanes that are not, and none if most are. On a hint with no alternative the SDK stays and halves its
window, like TCP.

## Result

One run each of a shortened `saturation.toml` (2 s at 40,000, 4 s at 100,000, 4 s at 200,000, 4 s at
10,000), on 32 shared hardware threads. The two changes were not measured apart.

| Offered, tx/s | Goodput, tx/s | Switches | Largest RSS |
|---|---|---|---|
| 100,000 | 78,000 (98,000 in the last second) | 0 | 333 MB |
| 200,000 | 97,000 | 0 | 410 MB |
| 10,000, with the backlog | 127,000 | 0 | 452 MB |

Goodput is higher while the backlog drains, because the generator then spends less on new requests.

## With the datagram transport

The same workload, now `overload.toml`, at commit b5ad420: 67,000, 76,000 and 97,000 tx/s, and one switch
(`BatchDelayed`) while the backlog drained. So the goal is not reached. The first run used TCP, whose
transport threads took 6.3 cores at 100,000 tx/s; datagrams of 1,280 bytes are the suspected cost on
loopback, but receipts, scrubbing and the host's speed also changed between the runs. A1 also still counts a
validator's own slow block building against the sequencer.

## Without a switch

A1 no longer counts the time in which a validator was itself building, verifying or paused. `overload.toml` then gave
70,000, 85,000 and 91,000 tx/s with no switch. The machine was 96% busy: transport 8.0 cores, verification 6.7, the
generator 5.6, the ledger 4.1. SHA-256 alone took 3.1.

## A1 without the validator's own time

| Option | Verdict |
|---|---|
| A batch counts as ordered once a received proposal names it | A sequencer could name it behind 127 blocks whose data it releases slowly |
| The timeout starts again after each own build | One small block per 0.9 s would postpone it for ever |
| No time counts while any batch is being verified | One flooding lane would hide a stalled sequencer |
| **Subtract the time spent verifying and building the next block** | Chosen. Only the sequencer's own progress causes that work |

A censoring sequencer can keep the voters busy, so a second test needs no clock of their own: two accepted blocks
arrived after the timeout, and omit the batch. The second was selected after the first was sent.

We first thought that the subtracted time needed no limit. A model-made review found a halt: a block names a tip that
never arrives, and faulty owners stream small batches below it, which the voters verify. The extension is now at most
two timeouts for a batch, so builds of over a second still cause a switch. A limit of one timeout for a commit still let
that stream take 1 s of the promised 5 at no cost, so only the build of the awaited block extends that timeout.

A pause of the whole host made every timer fire at once. The core's monotonic clock now stops while a poll is over
200 ms late, which replaced a special case for silence. Heartbeats must still carry the driver's clock: a peer adds
the time for which it held one, so the stopped clock would give round trips that are too short, and they stay
in the minimum for a minute.

In the simulator, builds of 700 ms on all validators now cause no abort, and the same on the sequencer alone does.
A validator that lags the quorum by 2 s under overload still causes one, as does a sequencer much slower than its voters.
