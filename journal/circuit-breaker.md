# When a link leaves UDP

## Problems

1. Blocking only the sequencer's UDP caused a switch. The sender fell back after 1.5 s without an acknowledgement, and the
   silence limit was 0.75 s and was about to become shorter.
2. The same rule fed a loop. A receiver that was short of CPU acknowledged late, or let its socket overflow. Its 30 peers
   then added parity, fell back, and resent their whole windows over TCP, which costs twice the CPU per message.

## Options for the first

The longest silence at a peer, computed for heartbeats every 100 ms and the longest round trip of `world`, 325 ms:

| Option | Silence | Cost while UDP works |
|---|---|---|
| Copy to TCP once an acknowledgement is overdue | 100 + 325 + the acknowledgement's delay of up to 100 = 525 ms | None |
| The receiver reports 150 ms of silence over TCP | 150 + 325 = 475 ms | None |
| One peer's report moves all links | About 200 ms if a near peer is blocked too, else 475 | A faulty peer moves every link to TCP |
| Every control frame on both paths | 100 ms | A TCP write per frame, about 30 us |
| **Every 150 ms, copy the unacknowledged control chunks to TCP** | **250 ms** | 200 writes a second, 0.6% of a core at 30 us |

Our first guess was that a shorter timeout would do. No reaction to feedback can be faster than a round trip, so only
sending ahead of need is independent of the geography. The copies also repair a control chunk that a burst of loss took.

Batches are too large to copy. The control session's verdict therefore also moves the lane of that peer, 50 to 250 ms
plus a round trip after the blockage. TCP then starts slowly, and meanwhile far peers fetch from nearer holders.

## The loop

The sender now never acts on silence. It announces over TCP what it has sent, and the receiver, which knows what
arrived, answers. A paused receiver costs its peers 13 bytes every 150 ms.

| Cause of a gap | Before | Now |
|---|---|---|
| The receiver's socket was full | Counted as loss; more than eight requests caused a fallback | Only the lost chunks are resent |
| An outage of 300 ms | 300 of about 6,000 samples: a fallback | Counts as 40 datagrams |
| Lasting loss above 5% | Fallback | The same |

The kernel counts a socket's drops (`SO_RXQ_OVFL`), but `quinn-udp` does not pass that on. The receiver instead assumes an
overflow after it has read 4 MiB without finding the socket empty. With a small `rmem_max` that rarely happens, so
drops count as loss and the links move to TCP, which suits such a host.

In one run of 31 validators that got a third of the machine and took 80 s for 12 s of load, the 1,860 links had 20 fallbacks, none for loss.
All 20 were reported blockages, although nothing was blocked. We assume that a starved thread let an announcement overtake its datagrams by
a whole tick. The old rule was not run beside it.

## The copies are gone

They doubled the control bytes, which for a sequencer of 100 validators we computed as 190 Mbit/s more. Only the silence
mattered, so the announcement alone now counts as hearing the peer. Messages then arrive with the lanes, 50 to 250 ms plus a
round trip after a blockage. With the sliding window, the sequencer's control traffic on 31 machines fell from 69 to 49 Mbit/s.

## Peak load over TCP

With UDP blocked, 31 machines switched one second into the burst and then had 778 / 2,643 ms, against a target of 900 at p99.
The six sites without the busiest members had about 1,130. The emulator, which has no congestion window, had given 466 / 695 for
16 validators. So we ran one real BBR connection through a userspace tunnel, with a round trip of 200 ms and 0.1% loss, on a
busy machine. The figures are the ranges of two or three runs, in ms above the delay.

| Variant | 0.9 MB/s: worst of the first 3 s; later p99 | 6.7 MB/s |
|---|---|---|
| Default `tcp_wmem`, as on those machines | 1,288-1,442; 336-430 | 1,568-2,765; 5,651-10,503 |
| The package's `sysctl.conf` | Not run | 1,289-2,057; 295-525 |
| Padding up to 2 MB/s, 12 s earlier (for 6.7 MB/s, with that file) | 475-535; 412-621 | 468-1,040; 335-642 |
| That file, `initcwnd 300` and a receive buffer of 2 MiB | 400-669; 247-340 | 844-1,132; 431-628 |

Padding works because BBR keeps its estimate while a sender is idle. It was not built: it would be one more mechanism, it takes
most of the uplink for 30 peers, and a link may be on TCP because its path is congested. No variant reaches the target, because
one warm hop already adds 300 to 600 ms and a request takes three or four.
