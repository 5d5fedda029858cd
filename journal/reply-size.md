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
