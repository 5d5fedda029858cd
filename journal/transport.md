# Validator transport

## Problem

31 validators have 930 directed links, and each carries about 300 small frames a second. On one
32-core machine that competes with signature verification for CPU. Links must also recover from a
restart or a silent failure well inside the 5 s liveness bound, with bounded memory.

## Shape

| Choice | Reason |
|---|---|
| TCP with BBR, one connection per pair and channel | A loss or a backlog on one channel does not delay another. CUBIC cannot carry a lane at 1% loss (`loss-emulation.md`). Control and lane frames later moved to datagrams (`packet-loss.md`). |
| Each connection is used both ways; the lower index dials | Acknowledgements travel with data, and two dials never race. The cost: after the higher index restarts, it waits for the dialer's backoff (at most 200 ms). |
| Keepalive frame each idle second; failure after 3 to 4 s of silence | Unlike `TCP_USER_TIMEOUT`, it also detects a paused process and works under emulation. |
| A full queue keeps its frames and drops new ones until it is empty | One overload is one gap and one resend. Discarding the queue instead would livelock on a resend larger than the limit. |
| Each received frame is copied to an allocation of its exact size | A slice would keep a whole read buffer alive while a batch is retained. All copying was about 2% of the profile for small frames. |
| A 64 KiB buffer under rustls | rustls reads 4 KiB per call (`READ_SIZE` in its deframer), so a 9 KB batch would take three system calls. |
| No `SO_SNDBUF` or `SO_RCVBUF` | They turn off autotuning. The default `tcp_wmem` ceiling of 4 MiB limits a connection to at most 14 MB/s at a 300 ms round trip; an even lane needs 1 MB/s. |
| The handshake limit evicts the oldest handshake of the busiest IP address | Refusing new connections would let idle ones lock out every peer. |

## CPU

`examples/mesh_benchmark.rs 31 300 1 150 0`: each of 31 validators broadcasts a 150-byte frame 300
times a second on loopback, which is 279,000 writes a second. CPU time covers sender and receiver.
The machine is a 32-core AMD EPYC virtual machine with other work running (load average 8 to 25), so
only alternated runs are comparable.

| Design | CPU per write | p50 latency | Runs |
|---|---|---|---|
| Tasks on the node's runtime, 4 workers | 61 us | 0.3 ms | 1 |
| The same, 2 workers | 48, 50, 50 us | 0.3 to 0.4 ms | 3, alternated with the chosen design |
| The same, 1 worker | 43, 48 us | 0.5 to 0.6 ms | 2 |
| 2 workers, each waking at most every 500 us while busy | 59, 49, 49 us (58, 61, 59 without) | 0.7 to 0.8 ms | 3, alternated |
| 1 worker, always waking at most every 0.5 / 1 / 2 ms | 28 / 25 / 25 us | 0.9 / 1.4 / 2.9 ms | 1 each |
| **One dedicated thread, waking at most every 500 us while busy** | **22, 28, 28 us** | **0.8 to 0.9 ms** | 3 |

The first design (commit c4b99c0) used 14 cores. Its profile had 29% in two kernel functions, the wake-up
and the context switch. One thread by itself gains about 15% over two, and coalescing by itself 15%
on two workers and 35% on one. The price is half a millisecond per hop under load. A lightly loaded
validator does not sleep (4 validators at 100 writes a second: p50 0.27 ms).

What remains is flat: 57% kernel, and no other function above 7%. The cost is per write, not per
frame: four frames in one write cost 26 us together. So the remaining lever is fewer writes, which
is what `Outbox` and the core's pacing are for. A 9,000-byte frame costs 55 to 60 us. An idle
validator spends 0.75% of a core on keepalives.

## Wrong guesses

- That the wake-up limit could be a callback on the node's multi-worker runtime. The workers keep
  waking one another, and it gained only 15%.
- That BBR caused a p99 of 40 ms to 1 s with 9,000-byte frames. CUBIC showed the same. Without the
  first 1.5 s of the run the p99 is 7 to 9 ms on an oversubscribed machine, so it is a start-up
  effect; its cause was not isolated.

## Not measured

The step from 10 to 40,000 tx/s on a long path. Linux exempts BBR from
`tcp_slow_start_after_idle`, so a window survives idle time, but a connection that has never been
busy starts at ten packets and doubles each round trip: about five round trips to carry 1 MB/s over
300 ms. This kernel has no `netem`, and the emulator does not model the congestion window.
