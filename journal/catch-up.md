# Catch-up

## Problem

A restarted validator must download faster than the ledger grows (28 MB/s at 40,000 tx/s), from
peers of which f may lie, stall or send slowly. A gap of a few blocks should take one round trip.

## Options

| Option | Verdict |
|---|---|
| Ranges by height | A block has from 200 B to over 100 MB, so a height range bounds neither time nor memory |
| Ranges by byte offset | Chosen. The block stream is identical on every validator, and the ledger's length is the only progress to keep |
| One stream from the nearest peer | Its speed is that peer's choice |

Only the second was built.

## The first design failed on large blocks

It requested whole ranges at 4 MiB strides, each from one source, under one timeout. The wrong guess
was that blocks are smaller than a range. After the outage of `ten_crashes.toml` they have 20 to
150 MB, and ten restarted validators needed 33 to 105 s for 800 MB:

- Every stride inside a block downloaded the whole block, and servers finished cancelled ranges.
- A block that needed over 1 s timed out on source after source, each time from its first byte.
- The servers read at low priority on a saturated machine.

A timeout on progress, with a cancel message, was considered and not built: a block would still come
from one source, at a speed of that source's choice.

## Design

- Headers and bytes are separate requests. A range is 8 MiB, extended to a certificate, and starts
  where the previous one ends, so ranges do not overlap. It verifies by itself, so verification is
  parallel and only the import is serial. A range of at most one chunk comes with its header.
- Bytes come in chunks of 512 KiB from any source, one response per request. A timeout loses one
  chunk, and a cancelled download leaves at most one window of requests. A server discards a request
  whose timeout has passed.
- A chunk goes to the source with the least product of last latency and requests in flight. A slow
  source therefore gets no more chunks until its sample expires after a minute.
- The window is 4 to 64 chunks and shrinks when a chunk takes half the timeout, so that requests that
  share a slow local link do not time out together. The timeout starts at 2 s and doubles after f + 1
  sequential timeouts. A success never raises it.
- A header that claims over 16 MiB is replaced by the shortest of f + 1 offers, so a source cannot
  inflate a range. Buffered ranges total at most 512 MiB, or one range of at most 1 GiB.
- A range from several sources that fails verification is downloaded again from the source of its
  header alone, within 8 s. Either that source fails, or a comparison identifies the wrong chunks.
  This costs a second download and a second buffer, and excludes a source for the session.
- A source whose range ends early is not asked for another header. So a session ends even if the
  target is unreachable, and a peer that sends one block at a time gets one turn.
- Servers read at normal priority, two reads at a time.
- The ledger is synced before `CaughtUp`, because the vote log has no copy of imported blocks.

`catch_up/tests.rs` asserts that 68 MB in blocks of 34 MB cost under 105% of their size, also with a
source that announces 1 GiB. The changes were not measured separately.

## Measurements of the first design, with small blocks

4 validator processes, loopback, tmpfs, 512 B payloads, on a shared 32-core machine with a load
average of 60 to 70. One validator is killed, and restarted after 15 s while the load continues.

| Offered tx/s | Downloaded | Duration | Rate |
|---|---|---|---|
| 40,000 (the machine committed about 28,000) | 399 MB | 2.35 s | 170 MB/s, 240,000 tx/s |
| 20,000 | 245 MB | 1.80 s | 136 MB/s, 190,000 tx/s |
| 20,000 | 236 MB | 1.32 s | 179 MB/s, 250,000 tx/s |

Each took one session, and the validator was voting within 3 ms of its end. With one source that
corrupts every response and one limited to 1 Mbit/s, 20 MB took 1.8 s, of which 1 s was the timeout.

Not measured: wide-area links, a real disk (there is one ledger fsync per range), tens of gigabytes.

## Receipts, and tens of gigabytes

T1 asks for a receipt on every catch-up response. A receipt for raw bytes at an offset proves nothing offline:
no certificate covers an offset, and the true block can be far larger than an evidence entry. A server could not
check such a chunk against the root either (T3) without reading its whole range.

So a range header now holds the blocks without their entries, and is verified before any download. Chunks are
entry ranges with an ordinary receipt. The client hashes each entry once, against the block headers, and judges
receipts only after a failure. That names the liar at once, and replaces the second download from one source.
The cost is that servers hash what they send. False headers still yield no evidence.

Ranges grew to 32 MiB and the window to 128 chunks, because headers are fetched in sequence and wait behind
chunks on a saturated link. Imports that follow one another share an fsync.

Single runs on a shared machine, with other work running unless stated:

| Change | Setting | Before | After |
|---|---|---|---|
| Two reads at a time per peer | 4 validators, loopback, 40,000 tx/s, 6.5 GB | 368 MB/s | 439 MB/s |
| Ranges of 32 MiB, not 16, and twice the window | 31 validators, `world`, 1 Gbit/s, 1.7 GB before and 10.4 GB after | 84 MB/s | 95 MB/s |
| Whole segments per thread in the re-read | As the first | 760 MB/s | 2,250 MB/s |

Part of the second gain is the longer run. On loopback the importing thread needs 1.25 s per GB, over half of it
for tmpfs, so about 800 MB/s is the limit of this design.

## Headers limited the rate

On `world` links of 1 Gbit/s a header took about 0.35 s, with its wait behind chunks, and a range of 32 MiB takes 0.27 s.
Headers are fetched in sequence, so the link ran empty. With 31 validators and a gap of 2.1 GB, one run each, ranges of
32 MiB gave 840 Mbit/s and ranges of 64 MiB gave 942 Mbit/s. We reverted that change (commit 3a63965): a validator
that caught up reached 1 GB, and the test of a paused validator passed only with a higher limit. With 32 MiB, real machines
already used 85% of the spare bandwidth. That test's margin is below the 128 MiB that four ranges can hold, so it can fail
when the import is starved.
Several headers per response would keep ranges small, but a server would hold a request for longer. That was not built.

## Latency during a catch-up

In 0.1.0, with a gap of 63 GB, the p99 of a second was typically 189 ms, against 98 ms when the validator stays down.

With four validators, one API thread answers up to 20,000 tx/s and is runnable nearly all the time. It also encrypted and sent the chunks,
which took 7% of a core beside its own 44%. Catch-up and the bulk links now have their own runtime. An earlier trial of that, in one
disturbed run, had shown no gain.

These runs were disturbed too, by a load average of about 110 on 32 cores. At 25,000 and 40,000 tx/s the API threads were starved even
without a catch-up, and the p99 followed the machine: 187 and 961 ms with one runtime, 964 and 6,274 ms with two, and 730 ms at 25,000 tx/s
with the validator down. One run each at 10,000 tx/s, with a gap of 3.7 GB, in ms:

| | Median p99 of a second | p99 of all 18 s | `ingress_reply`, p99 | The API thread's wait for a processor |
|---|---|---|---|---|
| The validator stays down | 61 | 69 | 8 | 21% |
| One runtime | 175 | 180 | 54 | 56% |
| Two | 76 | 162 | 13 | 35% |

The last two columns cover 8 s. With two runtimes the last 7 s were slow, for an unknown reason. **So the gain is not established,** and the
comparison needs an idle machine. We kept the change because it only takes work off the busiest thread.

A second cause is new: the validator's absence causes a switch, and the sources then [re-read their ledgers](whole-reread.md#one-read-at-a-time).
With ten validators on one disk, p50 was 310 ms while they did, and 168 ms for the remaining 35 s of the catch-up, as after it.

## Memory

Validators of 0.1.0 reached 1.8 and 2.0 GB while they caught up on separate machines. By reading, every lane filled with live batches that
were committed long before the validator could use them. A validator that is far behind now unsubscribes from batches (F4). One of ten stayed
between 220 and 310 MB through a catch-up of 50 s, and one of four had 350 to 460 MB at up to 420 MB/s. We did not repeat this with 31 at peak load.

## Space for the full workload

`catch_up_50gb.toml` needs 218 GB: 71.2 GB of blocks twice, and 18.9 GB of indexes and growth on each of four validators. Reflinks for the
sources' tables and new segments would leave 189 GB. Replacing the downloaded segments with links would fit, but the validator would then
re-read files that it had not written. A gap of 50 GB of blocks, not of payload, needs 163 GB.

A preloaded ledger needs care: removing one validator's hard link changes the ctime for all, and they re-read the segment.
The harness now moves such links aside with their directory.
