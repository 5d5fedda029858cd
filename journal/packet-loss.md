# Packet loss: TCP, QUIC or datagrams with parity

## Problem

A validator has 30 lanes coming in, and cannot vote for a block until it holds that block's batches. At
peak load and 0.1% loss it loses about 16 lane packets a second, and each stalls a TCP link for a round trip.
A lane is a hash chain, so a late batch also holds back the later ones.

## Measurement

The program is in commit e673888 (`experiments/loss`). Three pairs of 4-core virtual machines, MTU 1500, a
200 ms round trip, and independent random loss. All variants ran at once, encrypted, with two links each,
for 60 s after 5 s of near silence. The figures are the ranges of three runs, in ms above the smallest
delay, of **in-order** delivery. Pauses of the virtual machines add up to 17 ms to every p99.

Lane traffic, 8 KB every 10 ms:

| Transport | No loss, p99 | 0.1%, p90 / p99 | 1%, p50 / p99 | First 3 s at 0.1%, p90 | CPU, us |
|---|---|---|---|---|---|
| TCP with BBR | 280-371 | 79-104 / 392-498 | 100-112 / 412-505 | 398-424 | 42-46 |
| Four connections in rotation | 329-333 | 159-171 / 359-361 | 146-167 / 483-567 | 109-122 | 43-49 |
| 32 connections in rotation | 26-33 | 110-134 / 399-410 | 337-687 / 2,606-4,266 | 21-22 | 87-98 |
| Each message on two connections | 66-154 | 2-3 / 140-208 | 21-31 / 205-261 | 400-401 | 71-82 |
| QUIC (quinn, BBR), a stream per message | 6-11 | 23-59 / 191-199 | 99-101 / 213-260 | 0-2 | 78-89 |
| Datagrams, one XOR parity | 6-10 | 1-2 / 3-5 | 1-2 / 4-17 | 0-2 | 22-24 |
| **Datagrams, two Reed-Solomon parities** | 5-11 | 1-2 / 3-5 | 0-1 / 4-18 | 0-2 | 25-27 |

The datagram variants do not retransmit. Of 36,000 messages at 1% loss they lost 2,086 with no parity, 67
with one and 1 with two; at 0.1% they lost 221, 0 and 0.

Control traffic, 300 bytes every 10 ms:

| Transport | No loss, p99 | 0.1%, p99 | 1%, p90 / p99 | CPU, us |
|---|---|---|---|---|
| TCP with BBR | 62-119 | 149-150 | 130-138 / 230-231 | 30-34 |
| TCP with CUBIC | 6-8 | 130-179 | 102-126 / 241-247 | 31-34 |
| Eight connections in rotation | 5-10 | 170-199 | 161-187 / 273-291 | 42-49 |
| Each message on two connections | 10-73 | 5-100 | 1-3 / 140-150 | 53-60 |
| QUIC | 7-12 | 36-165 | 123-137 / 223-227 | 51-61 |
| **Each datagram twice** | 7-9 | 3-5 | 1-2 / 4-16 | 16-17 |

CPU is per message, sender plus receiver, over two runs with 30 links on loopback. From the two sizes, a
message costs about 31 us plus 1.5 us per KB on TCP, 55 plus 3.5 on QUIC, and 16 plus 1.2 with two parities.

- **BBR stalls with no loss at all**, 3% of the time and for up to 570 ms. The period and the length fit its
  ProbeRTT phase, which we did not confirm by a trace. With 930 lane links, some are always stalled.
- **Slow start costs 400 ms** when a burst follows calm traffic.
- **Striping and QUIC do not help a chain.** They confine a loss to one message, but that message still takes
  another round trip. Our wrong guess was that striping would be enough (`peak-load.md`).
- **Datagrams are also the cheapest**: no acknowledgement packets, one socket, and segmentation offload.

## Decision

Control and lane frames travel as datagrams with Reed-Solomon parity (`crates/network/src/session`).

| Choice | Reason |
|---|---|
| The TLS connection stays | It authenticates, exports the keys, and carries the rare retransmission. |
| No congestion controller of our own | Heavy loss, many requests or a missing acknowledgement hand the link to BBR, with a backoff. The worst case is the earlier design. |
| Parity follows the measured loss | For a failure rate of 3 in 100,000 chunks, 40 KB needs 2 parities at 0.1% and 5 at 1%. |
| Delivery stays in order | The transport's contract did not change, and so few chunks are resent that reordering would gain little. |
| No timer per link | Acknowledgements ride on the opposite direction, and one tick serves all links. |

It costs bandwidth: 4% for headers, and at 0.1% loss 6 to 25% for the parity of a batch of 8 KB or more. A
message that fits one datagram is sent twice.

The first version read 16 buffers and then yielded to the links. On a saturated machine the socket then
overflowed, and one 15 s run had 111 fallbacks with no loss configured. It now reads until the socket is empty.

## Not measured

Real paths lose packets in bursts, and the test network does not. A chunk's datagrams leave back to back, so
a burst can take its parity too. Such a chunk is resent over TCP, and more than eight in a row caused a fallback.
`packet-count.md` later measured bursts, and `circuit-breaker.md` replaced that rule.
