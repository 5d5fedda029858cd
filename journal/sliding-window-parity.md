# Parity over a sliding window

## Problem

Each chunk had its own Reed-Solomon parity, which left right behind it. A burst took both, and the repair cost a round trip.
With 1% loss in bursts of 3, a small cluster had 394 / 597 ms, against 312 / 439 for independent losses. Because a failure was so
expensive, parity was also sized for 3 failures in 100,000, which added 17% to the datagrams at 0.1% loss.

## Options

The first three are computed.

| Option | Assessment |
|---|---|
| More parity per chunk | Eight parity shards still leave 4% of the bursts |
| A second code over blocks of 40 ms | Ten parity shards per block and link are 7,500 packets a second, and a repair waits 20 ms on average |
| XOR of the staggered Reed-Solomon parity of consecutive chunks | A broadcast could still share its parity. But a burst that spans two chunks cannot be decoded, and with small chunks 40% do |
| **Each parity symbol is a polynomial over the last shards** | Any burst is repaired as soon as equally many parity symbols have arrived |

The library supplies the field's multiplication, and the elimination is ours. A failure of a chunk's own parity now costs one
batch interval, so there is less of it. The same code protects small chunks, which replaced their copies, and the cache of shared
shards is gone. That leaves three adaptive mechanisms of four: parity, the circuit breaker and the MTU probe. The parity rule still
reads the rate of chunks, as the copies did. The cache had a bug: it ignored the MTU, so a peer on a narrower path restored wrong bytes.

## Measurement

`mesh_benchmark` with 8 validators, a delay of 100 ms and an MTU of 1,500. Each link carries 84 messages and 60 batches of 14.6 KB a
second. The variants ran at the same time on a busy machine, three times for 15 s.

| Loss | Code | Parity per 100 data datagrams | Lane p99 above the delay, ms | p99.9 | Cores |
|---|---|---|---|---|---|
| 0.1% | Per chunk | 16 | 3, 6, 8 | 9, 13, 17 | 0.75, 0.86, 0.82 |
| | Window | 9 | 3, 6, 9 | 8, 11, 27 | 0.81, 0.90, 0.87 |
| 1% | Per chunk | 28 | 4, 6, 9 | 9, 12, 26 | 0.87, 0.97, 0.95 |
| | Window | 14 | 4, 7, 9 | 18, 18, 23 | 0.83, 0.95, 0.93 |
| 1% in bursts of 3 | Per chunk | 27 | 236, 236, 237 | 671, 655, 637 | 0.81, 0.93, 0.90 |
| | Window | 26 | 18, 18, 19 | 235, 236, 236 | 0.95, 1.08, 1.05 |

16 validators on the `world` sites with 8 MB/s and 200 Mbit/s, in bursts: 397 / 607 ms before, and 323 / 485, 353 / 510 and
331 / 494 after. Independent losses of 1% gave 316 / 448. On 31 machines, emulated bursts gave 388 / 607 beside 351 / 485 without,
one run each. **That misses the target of 480:** a voter still waits 20 ms for a block's data, because one of its 30 links is nearly always in a burst.

## What failed

- **Long symbols in bursts.** A parity symbol is as long as the longest of its window. With up to eight per chunk on loopback they
  added 78% of bytes and filled the uplink: 668 / 2,678 ms. Symbols now shrink as the window grows, and a chunk gets at most 2 + k / 8.
- **3 + k / 5** cut the resent chunks by a quarter for 7% more bytes, and gave 346 / 512 and 355 / 543.
- **A shrinking MTU** no longer caused a fallback, because the loss of long datagrams made the symbols shorter. A request now starts a probe.
- We expected less CPU. The parity is no longer shared and the receiver keeps a copy of each shard, which cancels the saved packets.
