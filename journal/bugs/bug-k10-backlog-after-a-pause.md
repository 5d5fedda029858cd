# K10: at peak load, requests wait over 5 s after a pause of commits (reduced; the rest is inherent)

**Found by** model-made runs of `key_rotation.toml`, and of an outage on [real machines](../thousand-machines.md). All times here are simulated,
at 40,000 tx/s on links of 1 Gbit/s, in single runs.

**Fixed cause.** A new core, as after a restart or a set change, raised its capacity estimate at the lowest speed. It took 3 s to reach the
links' 70 MB/s, with a backlog of 5 ms. It now starts at the speed of an idle one. That has the cost of any load step after an idle time.

| Longest wait | Before | After |
|---|---|---|
| Of all requests, with an outage of 1 s | 5.0 s | 4.1 s |
| Of those in the second and third seconds after an outage of 6 s | 7.1 and 6.1 s | 6.5 and 5.5 s |

**What remains.** After a pause T at load L and capacity C, a queue in arrival order makes the next request wait T L / C. C is about 100,000 tx/s
here, so that order exceeds 5 s once T is over 12.5 s. Serving new requests first would break each client's order.

For 6 s that bound is 2.7 s. But lanes share the capacity equally, at 3,200 tx/s each, and failover leaves clients of very different rates at
random validators. A lane with twice the mean backlog of 9,400 requests needs 5.8 s.

We built shares in proportion to the declared demand, between the reservation and three times the equal share. The two waits above fell to 5.7 and 4.7 s,
so the test still failed. Receivers must then also accept three times the grant from any lane, on declarations that nobody can verify. We did not keep it.

**Why the order stays.** With links that never idle, the backlog is gone T L / (C - L) after the pause, whatever the order. That is 4.0 s here, which is the longest
wait that is now measured, so nothing but the order is left to gain. The 2.7 s need arrival order across members. But a member that sends at twice the others'
rate during the pause has the same queue whether it floods or not, so that order would let a flood delay every other member after each pause, and colluders can cause pauses.
Weights by backlog are that order. Equal shares of members are a promise (F1), and the 5 s bound the time until commits resume, which is 1 s here.

**Tests.** `rate_doubles_within_a_second_of_a_start_without_backlog` and `requests_after_an_outage_at_peak_load_commit_within_5_s` pass.
`requests_after_a_long_outage_commit_within_5_s` is expected to fail: with T = 16 s and L / C about 0.7, arrival order would need 11 s. It measures 16 s.
The key rotation was not run again: the load simulator has no set changes.
