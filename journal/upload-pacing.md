# Pacing the clients that know no credit

## Problem

A 0.1.0 client keeps two requests in flight whatever it is told, and copies a late one to each other validator. With documents,
the refused uploads of 2,000 such clients filled the downlinks, and commits halted (`credit-and-waiting.md`).

## Options

The first three were rejected by calculation.

| Option | Verdict |
|---|---|
| Answer later | 500 clients would hold 256 MB, and their probes upload as much again |
| Pace reads at the socket | The kernel accepts at least 64 KiB on each of 2,000 connections, and cannot take a window back. Pings and resets wait behind the data, and what a client has cancelled still arrives |
| A small fixed HTTP/2 window | 64 KiB carry 220 KB/s at a round trip of 300 ms |
| **Permits at a fixed rate, and small HTTP/2 windows while any waits** | Chosen. A settings frame revokes a window, and a cancelled request never leaves its client. hyper cannot send one, so the server uses `h2` directly |

The rate is 30% of the link: a lane carries at most a quarter. Released clients still probe and change validators.

## Measurements

Four validators behind kernel `tbf` queues with no added delay, and the generator of 0.1.0. The overloads are shortened, and the
machine had load averages of 40 to 140 on 32 cores. Each figure is one run.

| Version | `link_overload.toml`, 10 s of overload | Documents at 1 Gbit/s | Documents at 200 Mbit/s and a fifth of the load |
|---|---|---|---|
| A permit per message | No switch; 9,806 and 9,798 tx/s; gaps 0.11 and 0.09 s | 8 s of overload: no switch, gap 0.41 s, 148 tx/s and then 227; the generator lagged | A switch in two of two runs; gap 2.6 s |
| Also count each connection's first 64 KiB, and pace the data of started messages | About 6,500 tx/s; a switch in one of three runs | 2.5 s: no switch, 219 and 259 tx/s, gaps 0.45 and 0.04 s | A switch in one of three runs, which ended after 26 to 41 s |
| **Count only a connection's first waiting message** | No switch; 9,675 tx/s; gap 0.07 s | 2.5 s: no switch, 255 tx/s, gap 0.24 s | No switch until the run was stopped, 8 s after the overload |

A client sends 64 KiB before it has the server's settings, which for 1,500 probing clients was 38% of the slow link. And a
generator that had lagged sent the data of all its permitted messages at once. The second version charged most small requests twice.

Four further runs of the second version, at the default priority under a load average above 100 and three of them on a shared disk,
all switched, three before the overload began. We count them as invalid.

## Limits

- HTTP/1.1 has no window to revoke, so its socket buffers still fill.
- While a validator throttles, a stream without credit carries 16 KiB per round trip.
- In one run a downlink that had overflowed stayed full for 20 s. Peers had sent it mostly fetched batches and catch-up data.
