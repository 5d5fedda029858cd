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

**Open.** A blockage that begins under load still finds a cold connection. It switched in our one run, on a saturated machine. Padding every lane at its start would probably cover it,
but would add tens of megabytes to each start (K9) for a rare event.
