# Threading model

## Problem

At peak a validator gets about one core, and 15,000 small messages a second each way. A wake-up per
message would take much of that core. The consensus core must also never wait for a signature, a
disk or a socket, and one peer must not be able to occupy it.

## Choice

| Thread | Work | Why it is separate |
|---|---|---|
| `core` | Takes all queued events, polls once, dispatches | Timers must not depend on I/O |
| `transport` | TLS, decoding, hashing of batches | Keeps hashing off the core |
| `verification` (1 to 4) | Peers' batches and admission, merged into one batch verification | The largest cost |
| `vote-log` | Appends, and one fsync for all queued tickets | An fsync must not delay a build |
| `ledger` | Build, commit, import, in order | One writer gives the order that the core relies on |
| `log-pruner`, `ledger-check`, `catch-up-read` | Ledger fsync and deletion; S1; serving ranges | Slow, and nothing waits for them |
| `api` (one tokio worker) | gRPC and catch-up tasks | Clients cannot delay consensus links |

All queues between threads are one type, `WorkQueue`. A producer makes a system call only if the
consumer is idle. The core starts at most one round per millisecond and the primary verification
worker one per 3 ms; they sleep in between, so work accumulates with no wake-up, and an item that
finds them idle starts at once. The vote log is woken by a sync or by 1 MiB, not by a record.

Each peer connection has 64 permits for events that wait for the core. Without a permit it is not
read, so TCP slows the flooding peer and a round stays short.

After a failed write or fsync the whole instance is dropped and recovered from disk. Retrying the
call would be wrong: the kernel may have discarded the dirty pages. Reusing the start-up path leaves
no second recovery path to test.

## Measurements

Real processes on loopback and tmpfs, 512 B payloads. The 32-core machine was shared with compilers
and simulations (load average 60 to 150), so the latencies are mostly scheduling delay.

10 validators, 5,000 tx/s, six alternating 6 s runs per row. Median and range; CPU in percent of a
core per validator:

| Core interval | Verification interval | `core` | `verification` | Process | p50, ms |
|---|---|---|---|---|---|
| 1 ms | 3 ms | 7.8 (6.5-9.7) | 9.1 (7.4-9.5) | 37 (33-44) | 52 (42-139) |
| 0 | 3 ms | 10.3 (7.5-11.3) | 8.8 (7.4-9.7) | 42 (34-46) | 43 (27-93) |
| 1 ms | 0 | 8.2 (7.3-9.4) | 9.9 (7.8-10.8) | 40 (34-45) | 46 (31-79) |

The core's interval saves about a quarter of its thread, and the verification interval under a tenth
of its thread. Both appear to cost latency. Every range overlaps, so this does not settle the two
values: they are kept because CPU is the limit with 31 validators on one machine, and should be
measured again there and on idle hardware.

4 validators at 40,000 tx/s, one 6 s run: `verification` 54, `api` 28 (10,000 tx/s of ingress each),
`transport` 14, `ledger` 14, `core` 11, `vote-log` 3. An idle validator of four uses 0.3 to 1.0.

## Wrong guesses

- The first pool had equal workers that each slept between rounds. While one slept, the next took a
  single job, so batching would have shrunk with the number of workers. Now one worker forms the
  rounds and the others get only its overflow.
- Background threads first ran at nice 10. In two of three runs under load on the oversubscribed
  machine, optimistic mode returned only as the load ended. A starved ledger check is the suspected
  cause, not a confirmed one. They now run at nice 5; that change is not measured.

With 31 validators at peak load we later doubled both intervals, to 2 ms and 6 ms, together with the
pacing interval. `peak-load.md` has those runs.
