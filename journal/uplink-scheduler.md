# One scheduler for the uplink

## Problem

Each link wrote as fast as its socket allowed, so a full uplink queued in the network, where a vote waits behind every
batch, reply and read. Flow control also needs the length of that queue, which the network does not report.

## Options

| Option | Verdict |
|---|---|
| DSCP marks or socket priorities | They act only where the bottleneck honors them, which is rarely the case between two banks |
| Pace only batches, at a fixed 60% | The earlier design. It wastes the rest on a quiet API, and a busy member's replies exceed it |
| Count the API's bytes, but never delay them | Readers could then starve the lanes, and the replies of one block would queue ahead of a vote |
| **Every connection takes turns at one token bucket** | Chosen |

Strict priority alone lets a faulty member starve the lanes by asking for replies, and a faulty peer by fetching. So every
class has a minimum share. A sender asks for one quantum at a time, which gives round robin with no per-peer state, and a
peer with a full window simply does not ask.

The backlog first omitted only the peers whose window is full at that moment. But a faulty peer could then let 32 MiB
accumulate and open its window, which reads as 470 ms at 600 Mbit/s. What accumulates behind a full window now never counts.

## Measurement

`mesh_benchmark --validator-count 2 --lane-count 1` behind a kernel `tbf` of 100 Mbit/s with a 100 ms queue, at an MTU of 1,500.
Three alternated runs of 4 s on a busy machine. The figures are the p99 latency of control frames, in ms.

| Batches offered | Not paced | Paced |
|---|---|---|
| 60 Mbit/s | 6.9, 6.9, 11.3 | 0.6, 1.1, 0.6 |
| 160 Mbit/s | 103, 104, 103 | 0.8, 1.7, 0.6 |

It costs the batches. At 60 Mbit/s their median rises from 2.7 to 7 ms, partly because the pace does not use that shaper's
burst allowance of 5 ms. In overload 224 frames arrived instead of 267: the unpaced link had fallen back to TCP, which needs no
parity, and a quantum of 1 ms made chunks of 12 KB with 20% parity. The quantum is now 3 ms.

## The emulator

It differed from a shaped link in three ways, all corrected. It counted no packet headers. Each TCP stream could queue 16 KiB,
so the queue grew with their number. And received datagrams passed the downlink one read at a time, each behind all streams,
which starved them whenever clients uploaded. Both directions are now one queue of 100 ms with no priorities.

## Oldest first

Round robin was wrong for batches. On 31 machines the busiest lane waited 200 to 700 ms for its leader, behind a backlog of
only 20 ms of the link. Each connection got one chunk per wake-up of the scheduler, so the whole queue formed at the largest
flow. The thread also waited half of its time for a processor, and each wake-up that was over 3 ms late forfeited link time.

Batches now leave oldest first, the scheduler lets a released sender ask again before it picks the next, and the pace may
catch up by 12 ms. The three were measured together, and with the other changes of that hour: 389 / over 1,600 ms became
344 / about 470, and the tunnel dropped nothing. What a full window held back, and answers to fetches, still take turns,
because a faulty peer can age those at will.
