# One event loop for all sessions, and quiet idle links

## Problem

At low load the `transport` thread took 50 to 70% of a validator's time. With 31 validators at 1,000 tx/s, its profile had 59% in our own code, with no
function above 4%, and 20% in socket calls. Each packet woke its link's task, which polled ten branches under as many locks. On a machine that 31 processes share,
nearly all of that memory is out of the cache. Idle links also carried seven TCP records a second beside five heartbeats.

## Roofline

| Cost | Estimate | Source |
|---|---|---|
| A datagram's two system calls | 4.3 µs | Microbenchmark with warm caches |
| A small chunk, sent and received, in a thread that rarely sleeps | 25 µs | The last row of the second table |
| A wake-up in a virtual machine, with its timer, its interrupt and cold caches | About 30 µs | The differences in that table |
| A byte of a batch | SHA-256 is 18 to 26% of the thread, AES-GCM 4 to 7%, copies 8 to 14%, parity 3 to 8% | Profiles of `udp_blocked.toml` and `capacity.toml` |

So at low load wake-ups cost more than packets. About half of them belong to the link emulator, whose timer fires for each delayed datagram.

## Changes

All runs shared the machine with compilers, at a load average of 20 to 190. `mesh_benchmark --delay-ms 120 --site-count 8 --jitter-ms 1 --loss-percent 0.1` has
fixed traffic, unlike a cluster, whose pacing spends a saving on more messages. Its light load is 25 broadcasts a second, and its heavy load 100 and 25 batches of 1 KB.

| Design, alternated | Light, cores | Heavy, cores |
|---|---|---|
| A task per session (ac7a274) | 3.35, 3.13 | 6.03, 6.94 |
| **One event loop**, and four fewer allocations per chunk | 3.03, 2.78 | 4.70, 4.79 |

The emulator's queues moved into that loop and lost their locks, with the same delays and losses. We did not time that part alone. Its named functions were about 3% of the thread before.

| Shortest interval of a busy thread's wake-ups, one run each | Light, cores | Heavy, cores | Heavy: p50 above the delay, ms |
|---|---|---|---|
| 0.5 ms, as before | 3.03 | 4.70 | 1.2 |
| 1 ms | 2.74 | 3.86 | 2.1 |
| 2 ms | 1.81 | 3.70 | 4.0 |
| 4 ms | 1.64 | 3.53 | 9.5 |

**The interval is now 32 µs per validator**, from 0.5 to 3 ms. A request has about four hops, so 31 validators pay 4 ms for it and 100 pay about 20, also on machines of their own.

**Idle links send only their heartbeats.** Each of these was a TCP record, or a datagram of its own:

| Packet | Now | Price |
|---|---|---|
| An announcement of every control chunk | Only from the sequencer or leader, after a blockage on any link, or if overdue | Other validators notice blocked UDP about 200 ms later |
| An acknowledgement | A datagram. A single control chunk waits for the next packet | A chunk that is lost with its parity waits for the next heartbeat |
| A lane's keepalive | None while the control session has input | A ping after 1.2 s of silence |
| A bulk keepalive | None while that connection is unused | A flow that died alone is noticed 4 s after the next request, or by TCP's keepalive |

`hundred_calm.toml` took 6.9 cores idle and 14.2 at 10 tx/s, against 11.5 and 24.5 on e5f01e5. That one run had the event loop, the interval and most of this table,
but still lane keepalives, as datagrams. The thread then had 62% of the idle time, nearly all for heartbeats.

## Not built

| Idea | Why not |
|---|---|
| `sendmmsg` | The entry into the kernel is about 1% of the thread. Neither `rustix` nor `nix` sets a segment size per message |
| No parity for a lone small chunk | It leaves in the same system call, and a loss would cost a vote a round trip |
| Control and lane frames in one datagram | See [packet-count.md](packet-count.md) |
| Several transport threads | In `capacity.toml` the thread had 10% of the validators' time, 0.3 cores each at about 200,000 tx/s |
| Pools for the remaining buffers | The allocator is 9% of the thread at peak, and a third of that could go |
| Delaying datagrams at the receiver, to save the emulator's timers | It needs a shared clock, and changes what a crash or a pause of the sender loses |
