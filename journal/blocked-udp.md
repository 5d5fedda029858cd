# Padding for links without UDP (K6)

**Problem.** Where a firewall admits only TCP, a burst after calm traffic meets slow start on every lane, and ends optimistic mode.
[circuit-breaker.md](circuit-breaker.md#peak-load-over-tcp) measured padding on one connection, and rejected it because it would take most of the uplink, and would add to a congestion.

**Decision.** Pad once per connection, and only if no probe is confirmed, which a congested path still does. Each round waits for the acknowledgement of the last, a slow round is
the final one, and the uplink serves padding last. It consists of keepalives, so the format is unchanged. We computed the cost for 31 validators at 1 Gbit/s and 200 ms as 1 MB per peer.

**Measurement.** Four validators of a debug build with kernel BBR and the package's `tcp_wmem`, in a network namespace. A TUN router added a round trip of 200 ms and 0.1% loss, and dropped all UDP.
After 15 s at 10 tx/s the load stepped up, with records of 8 KB. Each pair of runs ran at the same time on a shared machine, and each history was checked. The figures are the p99 in ms of the first 5 s after the step.

| Load | Without padding | With it | Runs with a switch |
|---|---|---|---|
| 600 tx/s | 1,077; 1,064; 1,125 | 655; 621; 691 | None |
| 1,600 tx/s | 2,302; 2,288; 2,001 | 873; 740; 727 | Two without, none with |

The following 10 s had 690 to 1,020 ms without and 660 to 870 with it. We did not run 31 validators, nor a connection that had been idle for hours.

## A blockage that begins under load

It still found cold connections. Padding every lane at its start would add tens of megabytes to each start (K9). So padding now **follows the bytes that a session has in flight
as datagrams**, one doubling per 0.5 to 2 s. It became a record of its own, because a chunk over TCP would hold back the datagrams behind it.

Four validators of release builds had the same router, 1,600 tx/s of 8 KB, and the fault `block_udp` after 23 s of that load. The machine was shared. The figures are the p99 in ms.

| Variant | The 6 s around the blockage | The next 11 s | Switch |
|---|---|---|---|
| Without that padding, two runs | 3,503; 5,246 | 2,881; 5,884 | In both |
| **With it**, one run | 1,666 | 1,586 | No |
| Also 1.5 round trips of loss recovery that do not count as lane backlog (F3), one run | 1,814 | 1,153 | No |

Before the blockage the p99 was 362 with the padding and 364 without, in simultaneous runs.

The emulator has no congestion window, so these runs show only the wait behind lost packets. None had a switch.

| Validators and load | Before | The first 6 s | Afterwards |
|---|---|---|---|
| 16, at 24 MB/s | 404 | 1,173 | 821 |
| The same, with the allowance of the last row above | 409 | 1,154 | 772 |
| 31, at 12 MB/s, saturating 10 cores | 493 | 1,536 | 2,803 |
| `udp_blocked.toml` at 219f5e2, saturating 32 shared cores | 820 | 9,753 | 14,369, at 88% of the load |

**The target of 1,200 ms is missed** with kernel TCP, and with 31 validators on one machine. We first blamed the lane backlog for the last row, but with 16 validators it stayed
under 80 ms in the samples. Our guess is now the processor time of TCP and of fetched duplicates. That was not traced. The allowance was left out: links also use TCP when they are congested,
and we did not run the overload workloads with it.
