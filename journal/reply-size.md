# The size of replies, and the pauses around the lane

## Problem

With 31 validators a complete reply has about 2.7 KB: a head of 2.2 KB, nearly all of it signatures, and a Merkle path of
500 to 650 B. At 10,000 requests/s, the busiest member's share of peak load, that would be 216 Mbit/s of its uplink.

**That figure was wrong,** and the simulator repeated it at first. A stream has always sent each head once. That member has 65
streams and there are at most 48 blocks a second, so two of three replies carry no head. Only a member whose load comes from
many hundreds of separate systems pays for a head per request.

## Options

Rates are calculated for that member.

| Option | Mbit/s | Verdict |
|---|---|---|
| Each head once per stream | 100 | As released |
| **Also omit the top of the path that the previous certificate shares** | 75 | Chosen: one integer in the message, and no state across connections |
| Each head once per client process | 20 | It gains nothing for separate systems, so it would mostly speed up the load generator. A loss on one connection would delay all |
| Answer only at every second head | 47 | It adds 10 ms on average |
| Aggregate the signatures | 30 with BLS | It changes the certificate format; see `vote-aggregation.md` for the cost |

An independent verifier needs each signature of its head, so no encoding saves much more. Measured with four validators, whose head
has 0.5 KB, and 65 streams each: 773 B per reply at 450 requests/s, and 247 B at 5,700, with TLS and HTTP/2. The machine
was saturated in the second case, which enlarges blocks. The gain in latency was not measured.

## Pauses

Means of the stage histograms at 450 requests/s per validator, one run on a busy machine: 0.08 ms in the admission queue,
3.3 ms in verification, and 1.2 ms from the commit to the built reply. Neither the queue nor the reply has a timer. The
3.3 ms are half of the verifiers' round. They stay: a round per request would wake two more threads each time, and a single
signature costs four times as much as one in a batch, on machines whose processors are the limit.

The API thread took 206 us per request at that rate and 33 us at 5,700. Its profile is flat, with a third in the kernel, so the
cost at low rates is that of its wake-ups.

## Verification on the API thread

On 31 machines the wait for verification was 5 to 7 ms at nearly every validator, because the rounds mostly hold peers' batches. Below 2 MB/s
of demand the API thread, which is awake anyway, now verifies its requests itself. Three alternated runs with four
validators and 65 streams each, at 400 requests/s, on a busy machine:

| Version | API thread per request, us | Verification stage, ms |
|---|---|---|
| Before | 237, 231, 213 | 0.35, 0.38, 0.37 |
| One admission poll per request, with no poll of the sockets and only over active members; reads of 16 KiB | 224, 224, 217 | 0.34, 0.38, 0.40 |
| Also verification on that thread | 256, 303, 265 | 0.06, 0.08, 0.06 |

The pool is idle there, so these runs show the cost and little of the gain. Removing two of five system calls per request gained
almost nothing: the profile stays flat, presumably because each wake-up finds cold caches. At 6,000 requests/s a request takes 55 to 62 us.

A request and its reply take 3.4 TCP segments at the low rate and 2.0 at the high one. A trace showed one read and one write per request, with no separate
ping, window update or credit, so nothing was left to remove without adding a wait.
