# Fewer datagrams, and bursts of loss

## Problem

The test machines carry about 44,000 packets a second, and peak load with a batch every 10 ms needs about 34,000. Shards had 1,280
bytes on every path, and each control message took two datagrams. Nobody had tried loss in bursts.

## Method

`mesh_benchmark --validator-count 8 --delay-ms 100 --duration-s 6`: each link carries 130 messages of 200 bytes and 100 batches of
8.7 KB a second, like a link at peak. Each row adds one change, and was alternated three times with the row above. The counts
varied by 1%. The machine was oversubscribed, which adds about 5 ms to each p99 and hides CPU differences below a tenth; none
of these rows showed one.

| MTU 1,500 | Datagrams a second and link, at 0.1% / 1% loss | Control p99 above the delay, 1% in bursts of 3 | Lane p99, 0.1% in bursts | Lane p99, 1% in bursts |
|---|---|---|---|---|
| Before | 1,145 / 1,333 | | | |
| Shards fill the probed MTU | 1,080 / 1,263 | 224, 140, 139 ms | | 581, 611, 553 ms |
| Copies travel with the next message | 946 / 1,049 | 29, 30, 25 ms | 153, 152, 155 ms | 552, 555, 540 ms |
| A batch passes a lost one | The same | 20, 33, 43 ms | 5, 6, 9 ms | 221, 221, 40 ms |

The bytes did not change. The second change has a price at independent loss: a lost message waits for the next one, so at 1% the
control p99 went from 4 to 7 ms to 9 to 14. A link with under 80 small chunks a second still sends the copies at once.

With batches of 40 KB on loopback, large datagrams cut 3,710 a second and link to 1,030, and the CPU from 1.29, 1.46 and 1.44 cores to
1.22, 1.18 and 1.22. They add 5% of bytes, because a parity shard is as long as a data shard. That is also why a chunk
keeps seven shards on any MTU: one datagram per batch would need a whole copy as its parity.

The first version of that fell back to TCP, with a p99 of 1 s. Eight large shards exceed 65,507 bytes, which is also the limit of one
write with segmentation offload, and a failed write counts as loss. No test noticed, because TCP delivered everything. One now checks the path.

## Not built

These figures are computed.

| Idea | Why not |
|---|---|
| Parity against bursts | With bursts of 3, eight parity shards on a batch of seven leave a seventh of the failures and add 70% of bytes and packets. So a burst still costs its own batch a round trip, unless the core fetches it from a nearer holder first |
| Control and lane frames in one datagram | Without a wait, only frames of one round of the core can share: at most 26 of 946 datagrams. A vote would then be lost with its batch, and wait for that batch's turn on the uplink |
| `sendmmsg` across peers | A chunk already leaves in one call with segmentation offload, and reads use `recvmmsg` with GRO. The entry into the kernel and the descriptor look-up, which it would share, are under 1% of the profile |
