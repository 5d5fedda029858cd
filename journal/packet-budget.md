# Where a validator's packets and waits go

## Packets

`machines_peak.toml` on 31 machines, from `link_events_total`: the mean validator, per second. Its 27.4 MB of batches need
18,650 packets of 1,472 bytes.

| Kind | Packets | Remark |
|---|---|---|
| The batches' bytes | 18,650 | |
| Their headers and tags | 1,070 | A datagram carries 1,392 bytes |
| Partly filled last shards | 870 | Half a packet for each of 1,740 chunks |
| Their parity | 1,270 | About 3,300 before the sliding window, by the ratio on one machine. Since this run, a chunk above three shards always gets one |
| Votes, heartbeats and proposals | 2,570 | |
| Their parity in datagrams of its own | 150 | |
| Announcements over TCP | 190 | Their acknowledgements were not counted. Ours travel in datagrams |
| Resent chunks | 0.02 | |

The total of 24,770 is 1.33 times the roofline. No remaining row but the votes exceeds 5%, so we stopped. We had assumed that the tunnel
drops bursts at this load, but it dropped nothing, and 99.8% of the losses were single.

For 100 validators we scaled one link of `mesh_benchmark`, with 84 messages and 60 batches of 4.5 KB: 8,400 control datagrams, 660
announcements and 26,300 lane datagrams. The sequencer would add about 22,000 for proposals of 6 KB, which only the core can shorten.

## Waits

From the core's send until the datagrams have left, the means are 1.1 ms for control frames and 0.8 ms for batches. They were 200 to
700 ms for one lane (`uplink-scheduler.md`). One chunk in about 200,000 waits for a retransmission. The wait in the receiver's socket
has no histogram.

## CPU

The thread takes 0.35 cores, or 7 us for each packet that it sends or receives. Its profile is flat: SHA-256, wake-ups, AES-GCM and
the kernel's checksums have 5 to 7% each. We suspected wake-ups, because any gap of 0.5 ms turned off their moderation. A token
bucket is simpler and has no such gap, but together with the sliding window it left the CPU unchanged.

## Large MTU

`mesh_benchmark` at an MTU of 60,000, with no hashing of batches. The machine was oversubscribed, so these are the runs that
delivered everything, one or two of three each.

| Traffic of one validator | Variant | Datagrams a second | Overhead in bytes | Thread, cores |
|---|---|---|---|---|
| 800 MB/s out, batches of 500 KB | Shards of up to 8.8 KB | 111,000 | 16% | 0.56 |
| | Up to 22 KB, chunks of 192 KiB | 45,000 | 16% | 0.71 |
| | Up to 45 KB, chunks of 192 KiB | 30,000 | 27% | 0.65, 0.67 |
| | **Up to 45 KB, chunks of 512 KiB** | 22,000 | 13% | 0.63 |
| 200 MB/s each way, batches of 100 KB | Shards of up to 8.8 KB | 32,500 | 16% | 0.44 |
| | Up to 45 KB | 12,800 | 20% | 0.38 |

Loopback has segmentation offload, so it shows none of the gain from fewer packets. The window of 8 MiB would have limited a lane to
27 MB/s at a round trip of 300 ms, and is now twice that.

Earlier runs of this benchmark fell back to TCP, and we searched the overflow rule for the cause. It was the emulator, which a default
value had turned on: its queue of due datagrams yielded to the links, so announcements overtook it.

**The thread is still a serial limit.** On 31 machines of 8 cores, in one run, it took 0.52 cores at 166,000 tx/s. At the next step of
the load it took 0.6 on most machines and 0.88 on one with 15% steal time, while three cores were idle. That machine lost about 10,000
datagrams with a full socket, 32 links of the cluster fell back to TCP, and the p99 rose to 3.4 s. We did not isolate which came
first. Hashing on another thread, or one thread per direction, would be next; neither was built.
