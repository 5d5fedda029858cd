# Loss emulation

## Problem

Benchmarks run every validator on one machine, and loss must cost what it costs on a real path.
Real connections (8 KB every 10 ms, 200 ms round trip, MTU 1500) show why: at 0.1% loss BBR stalls
over a tenth of the time, and at 1% CUBIC's median delay is about a minute. An emulator that only
adds delay hides both.

## Options

| Option | Verdict |
|---|---|
| `netem` | Exact, but it needs root and a kernel module that the development machines lack. |
| A proxy process | It doubles the writes and reads, which are the transport's main cost (`transport.md`). |
| A packet-level TCP and BBR simulation | Far more code and CPU than a factor of two requires. |
| **A delay line in the process, with a model of loss recovery** | Chosen. |

The line sits below TLS on the sender. `TcpModel` maps a seed and the writes to delivery times, with
no clock or I/O. A lost packet is first scheduled for the timeout; a later packet that arrives
brings it forward, as RACK does. Delivery is in order, so everything behind it waits.

## Calibration

Delay above the minimum, in ms. Real: range of three BBR connections. Model: range of five seeds, ten
simulated minutes each. `tests/tcp_model.rs` asserts a factor of two against both ends of each range.

| Loss | Source | p50 | p90 | p99 |
|---|---|---|---|---|
| 0.1% | real | 1 | 117-131 | 389-540 |
| 0.1% | model | 0 | 100-120 | 340-350 |
| 1% | real | 96-134 | 203-327 | 412-488 |
| 1% | model | 140-150 | 240 | 400-420 |

By calculation, a stall of one round trip per loss gives p90 25 ms and p99 185 ms at 0.1%, and fails.
RACK's reordering window of a quarter round trip raises them to about 75 and 235 ms. The real p99 is
two round trips at both loss rates, so its cause does not scale with loss. The model therefore lets
one recovery per 10 s take another round trip. That term is **fitted**. BBR's ProbeRTT phase has the
same period and may be the real cause; if so, real lossless links have such stalls too, and emulated
ones do not. The timeout rules for a quiet link follow Linux's defaults and are not calibrated.

## Second calibration

Three more runs on real machines (`packet-loss.md`) included a lossless path.

| Loss | Source | p50 | p90 | p99 |
|---|---|---|---|---|
| none | real | 1-3 | 2-6 | 280-371 |
| none | model | 0 | 0 | 0 |
| 0.1% | real | 1-2 | 79-104 | 392-498 |
| 1% | real | 100-112 | 201-204 | 412-505 |

The lossy rows agree with the model within 45%. The lossless row does not: real BBR stalls every 10 s
without any loss, and also pays 400 ms of slow start at a burst. **The emulator flattered TCP.** We did not add
either effect, because control and lane traffic has since moved to datagrams. The TCP model still serves
catch-up, clients and fallbacks, and is too optimistic for them on long paths.

Datagrams need no model. Each is delayed, or dropped independently, and the real session code recovers. A
bandwidth limit is a drop-tail queue of 100 ms for outgoing datagrams, and the socket's buffer for incoming ones.

## Cost

31 validators, 279,000 writes a second, 50 ms delay: 23, 29 and 22 us of CPU per write, against 22,
28 and 28 us with no delay. Tokio's timers fire 0 to 2 ms late, so the model runs 0.5 ms ahead. The
median delivery is then 51.3 ms, against 0.8 ms with no delay under that load and 0.3 ms on a quiet
mesh: an error of 0.5 to 1 ms. One of the three loaded runs, on a busier machine, had 52.2 ms.

## Limits

- No congestion window: no slow start, and loss does not reduce throughput. Only the 4 MiB send
  buffer and the bandwidth limit do.
- The round trip is twice the link's own delay, and acknowledgements are never lost or blocked. In a
  one-way partition the open direction works until the keepalive timeout ends the connection.
- Data in flight is in the sender's memory: killing the sender loses it, and pausing it holds it.
- The TCP handshake, the close of an idle connection and the acceptor's part of the TLS handshake
  are not delayed.
