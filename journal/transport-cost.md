# What the transport costs at peak load, and what a lost packet costs

## Profile and roofline

`peak.toml` on fcb6b2b gave the `transport` thread 26% of a validator's time on the shared machine, and 6.0 of 25 cores on the idle one (Zen 3).

| Part, on the shared machine | Share of the thread |
|---|---|
| Parsing and hashing batches | 28% |
| UDP system calls, with their copies | 13% |
| Page faults and `madvise`; the allocator | 12%; 8% |
| Wake-ups, `epoll` and Tokio | 10% |
| AES-GCM; copies; parity | 6%; 6%; 5% |
| Sessions, with acknowledgements, and the event loop | 5% |
| TCP records | 2% |
| The emulator's own functions | 0.4% |

The emulator also causes one copy of each byte, and at low load about half of the wake-ups. We did not separate those.

Without hashing, we compute a roofline of 0.035 cores per validator: 27 MB/s each way through AES and the kernel at 10 GB/s, and 4,300 chunks at 4.3 µs.
`mesh_benchmark` took 0.18 for that traffic, or 42 µs a chunk. No function has over 6%. We attribute the rest to cache misses, because 31 processes
share the caches, but had no hardware counters. **The roofline is missed by a factor of about four.**

## Changes

Alternated runs varied by 10%, more than most gains. So the variants of `mesh_benchmark` ran at the same time on the same ten shared cores, twice: 13 validators,
0.1% loss, and on each link 85 messages and 840 KB of batches a second. Each row includes those above it.

| Variant | Cores, 90 batches/s | 25 batches/s | Mbit/s at 25 |
|---|---|---|---|
| fcb6b2b | 1.55, 1.57 | 1.31, 1.23 | 116 |
| No copy of source symbols, steadier symbol lengths, the emulator's reused blocks, `ring` | 1.47, 1.48 | 1.22, 1.19 | 112 |
| Four symbols per parity symbol, not two | 1.44, 1.47 | 1.18, 1.16 | 103 |
| Batches share a chunk within their slack, here 0 to 80 ms | 1.27, 1.29 | 1.20, 1.18 | 104 |
| Instead of the last two: one symbol per parity symbol | 1.44, 1.45 | 1.23, 1.22 | 128 |

Shared chunks also took the parity datagrams from 957 to 571 a second. They need batches under 25 ms apart, so a saturated cluster gains nothing from them. Indeed
**16 real validators at 18,000 tx/s showed no gain**: 2.00 cores before and 2.03 after, in one saturated run each, at pacing intervals of 32 and 25 ms.

`aws-lc` has vector AES only with AVX-512, and took 0.78 cores on Zen 3. On a processor with AVX-512, `ring` and `aws-lc` each took 8% of the thread, and `aws-lc` about 17%
with that feature masked. The gain on Zen 3 was not measured alone.

In `capacity.toml` the thread took 0.45 cores at 175,000 tx/s, and so would saturate before 450,000. Four other threads now parse the batches of 128 KiB or more.
Sharding the sessions would need several sockets or a hop for each packet, so we did not build it. This change was not timed alone.

Huge pages saved 4 and 8% in two alternated pairs of the mesh, but its p99 rose, so they stay off.

## Without UDP (K6)

| Cause | Change | Effect |
|---|---|---|
| After a fallback, each control connection counted as unused and sent up to 4 MiB of padding | At most 112 KiB | The mesh's first seconds: 580 to 319 Mbit/s per validator |
| Each record polled the link's whole tree of futures | A reader task and a writer task | Mesh of 31: 8.27, 8.28 to 7.08, 7.41 cores |
| Five copies of each chunk around TLS | Vectored writes, and slices | None beyond the noise: 8.05, 8.56 to 8.27, 8.28 |
| A distant link needed an announcement and a report of its own | One report and a silent socket move all links | Not timed alone |

With 16 validators at 18,000 tx/s, the p99 of the 6 s around the blockage fell from 1,102 to 823 ms, and that of the next 8 s from 733 to 675, with no switch.
That is one run each, on emulated TCP. **With 31 validators at peak the target is not shown.** Our one run on the idle machine was its first, in which the host supplies
each page. It fell behind and switched at the load step, before UDP was blocked.

## The tail under loss

Eight validators, a round trip of 260 ms, 40 s, all four variants at the same time. The figures are p99 / p99.9 above the delay, in ms.

| Path | Loss | Votes | Batches |
|---|---|---|---|
| Datagrams | None | 3.6 / 6.7 | 3.5 / 6.2 |
| Datagrams | 0.1% | 3.7 / 16.5 | 3.7 / 8.9 |
| TCP | None | 3.7 / 7.0 | 4.1 / 7.4 |
| TCP | 0.1% | 369 / 569 | 495 / 586 |

None of 336,000 frames needed a retransmission. A lost vote waits for the next one, and a lost shard for nothing. So loss is not what keeps the main job's p99 above its target,
and we changed no parity rule for it. The emulator loses nothing inside a site, where the clients are; a client of another site's validator has the last row.

## 100 idle validators

Each heartbeat wakes its sender for the emulator's timer, and then its recipient, at about 95 µs each. We aligned quiet heartbeats to the wall clock, so that those of a site arrive
together. Each row is two phases of one run on ten shared cores. The last two also lack a poll for pending keys every 50 ms, whose removal was kept.

| Heartbeats | Wake-ups/s | `transport`, cores | All threads | Pacing interval, ms |
|---|---|---|---|---|
| **Unaligned** | 290 | 2.2 | 5.2, 4.4 | 65 |
| All at the full second | 144 | 1.3 | 3.7, 3.5 | 99 |
| In five groups (`aligned-heartbeats.patch`) | 232 | 1.6 | 3.7, 4.0 | 73, 78 |

The bursts count as a queue and lengthen the pacing interval, which would cost latency, so neither was kept. At 10 tx/s the first two rows saturated those cores, at a machine
load of over 400, and failed the check with commit gaps of 8.5 and 15.6 s. The threads `api` and `catch-up` take another 1.5 cores when idle. We suspect the cross-checks, but did not trace that.
