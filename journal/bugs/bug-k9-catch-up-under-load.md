# K9: catch-up was slower than the ledger grew

**Found by** model-made runs on [real machines](../thousand-machines.md), and one of two runs of `catch_up_50gb.toml`. Optimistic mode returned only
after the load. We reproduced the lossy case with processes in network namespaces, kernel TCP, a round trip of 300 ms and 2% loss. On 50 Mbit/s,
against a load of 20, the lag grew from 64 to 98 MB in 100 s while half of the link was idle.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| Retransmissions made chunks take over 1 s, which shrank the window to four chunks | The target latency follows the source's lowest one | `retransmissions_on_a_distant_link_do_not_shrink_the_window` |
| Every import waited for the slowest source, which kept getting chunks | A source with a backlog comes last | `a_source_with_a_backlog_gets_no_request_while_a_busier_one_keeps_up` |
| The first import needed 32 MiB, and each repeated header up to 2 MiB | Ranges start short, and follow the window | `ranges_are_short_at_first_on_a_slow_link_and_after_an_overdue_header` |
| A TCP stall of 4 s closed the bulk connection, with its responses | It stays open while the control connection works | `stalled_bulk_connection_stays_open_while_the_control_connection_works` |
| The link drained between sessions | A session continues while each round of sources has more | None of its own |
| By reading: a validator's random challenges share its link with the download | None is drawn while it is behind | `a_validator_that_is_behind_draws_no_range` |

The core wasted the link too. It fetched blocks that it then dropped as too far ahead (54,597 answers for 1,171 blocks), and batches that the download also
brought. And each peer resent its head and certificates every 400 ms, which with 31 validators made about 4.5 Mbit/s of control traffic on an idle ledger.

## Measurements

Single runs of a debug build on a busy machine, at 300 ms with no load. Each cell has all bytes that reached the validator, heartbeats and packet headers included,
divided by the gap, and the time from its start. The last column adds a build whose core pauses those fetches and backs off those repetitions.

| Validators | Blocks | Mbit/s | Gap in MB | Before | With the fixes above | Also with the core's |
|---|---|---|---|---|---|---|
| 4 | Large | 50 | 44 | 1.17, 15 s | 1.10, 14 s | 1.06, 13 s |
| 4 | Large | 8 | 17 | 1.24, 25 s | 1.15, 26 s | 1.08, 24 s |
| 4 | Large | 2 | 9 to 11 | 1.65, 76 s | 1.25, 49 s | 1.52, 71 s |
| 4 | Small | 50 | 4 | 1.17, 6 s | 1.16, 6 s | 1.12, 6 s |
| 4 | Small | 8 | 4 | 1.19, 9 s | 1.22, 9 s | 1.13, 8 s |
| 4 | Small | 2 | 4 | **2.15**, 38 s | 1.48, 27 s | 1.21, 22 s |
| 31 | Large | 50 | 41 | 1.52, 22 s | | 1.23, 15 s |
| 31 | Large | 8 | 17 | **3.86**, 79 s | | **2.27**, 41 s; 1.99, 36 s |
| 31 | Large | 2 | 9 | **No import in 96 s** | | **No import in 33 s** |
| 31 | Small | 50 | 4 | | | 1.78, 7 s |
| 31 | Small | 8 | 1.8 | | | **4.76**, 10 s |
| 31 | Small | 2 | 4 | | | **Not complete in 100 s** |

With large blocks on 50 Mbit/s, the first import follows the start by 4 s instead of 13 to 21. With small ones it takes 5 s, for the handshakes and TCP's slow start.

| With 2% loss and four validators | Before | With all changes |
|---|---|---|
| 100 Mbit/s, load of 20 | Optimistic after 54 s | After 42 s |
| 50 Mbit/s, load of 15 | 39 to 76 MB behind from 85 to 120 s | 4 to 23 MB behind, but still in BFT mode |

**Cost.** A few more header requests at the start. On a distant link a hung source is replaced after up to 16 s instead of 4. `catch_up_50gb.toml` was not run again.

## 31 validators on a slow link

On 2 Mbit/s (250 kB/s) the peers offered about 750 kB/s. Connections failed of the loss, and each new one caused more traffic. With no gap at all, heartbeats with their
parity and acknowledgements take 175 kB/s in each direction, and a start fills the link for 13 s.

| Cause | Fix | Test |
|---|---|---|
| With a gap under 128 blocks, each peer resent 6 KB every 1.6 s, and sooner after a reconnection | Heartbeats say that the validator downloads, which lets that interval grow | `head_for_a_lagging_peer_is_resent_at_growing_intervals` |
| Rounds of batch fetches, 5 MB each, ran before f + 1 heartbeats had arrived, and before the first import | They pause until a quorum is heard, and while new chunks arrive | `no_batch_is_fetched_while_the_download_connects_or_receives_entries` |
| Unconfirmed UDP probes took about 100 kB/s | They back off | `unconfirmed_probes_back_off_and_still_find_a_recovered_path` |
| By reading: each peer that seemed silent got a TLS handshake every second | A completed set exchange is followed by a pause | `a_silent_peer_in_the_same_set_is_not_dialed_every_second` |
| By reading: 11 chunks of 512 KiB were in flight, and each was repeated after 2 s | Chunks start short and follow the link | `the_bytes_in_flight_follow_the_rate_of_the_link` |

Both builds ran at the same time on a busy machine, with large blocks of 2.5 KB records:

| Mbit/s | Gap in MB | Before | After |
|---|---|---|---|
| 8 | 12 to 13 | 3.87, 50 s | 1.63, 23 s |
| 2 | 3.5 to 3.8 | **No import in 170 s** | **6.92**, 98 s |

Worse runs had records of 50 KB, whose challenges load the processors, and load averages of 290 to 420 on 18 cores. At 8 Mbit/s they gave 5.95 in 161 s and, before
the last change to the chunk length, 2.43 in 77 s. That earlier build imported 3.2 of 4.8 MB in 240 s at 2 Mbit/s. With small blocks and a gap of 2 MB, builds with most
of the fixes gave 5.31 in 21 s at 8 Mbit/s, and 8.34 in 67 s at 2.

**Cost.** A heartbeat has one more byte. A link returns to UDP up to 32 s after a long blockage, instead of 0.5 s. A process's first download takes a few more round trips.

## Fetches that duplicated the download

Batch fetches paused only once a target was 300 ms old. So they ran before the first download, and again after each target was reached. On a link with
three times the load they took half of it, which kept the validator behind. They now pause at once while it does not vote, and for 30 s after that also between targets.

| End of the pause between targets | Optimistic mode on that link |
|---|---|
| The head is under 2 s old; under 1 s | Did not return |
| The head is under 0.4 s old | Returned, but a distant validator's head is never that recent |
| The peers' heights are reached, which we chose | Returned in five of five runs |

The 30 s limit exists because only fetches return a validator to the live path while an owner withholds its batches.
[L11](bug-l11-returning-validators-stay-behind.md) later removed that pause, so `no_batch_is_fetched_before_or_between_the_downloads_of_a_start` is now expected to fail. `test_optimistic_mode_returns_on_a_link_with_three_times_the_load`
is no longer an expected failure, and fails without the fix. With 2% loss, 50 Mbit/s and a load of 15, optimistic mode returned after 82 s in one run.
An idle gap of 18 MB now takes 19.0 to 20.8 MB, against 25.7 and 28.7.

## The traffic of a start with 31 validators

A validator that downloads and does not vote detects no failure, so it needs few heartbeats. The wire format is unchanged.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| Five heartbeats per second on each link | One, in both directions | `only_a_peer_that_downloads_and_does_not_vote_gets_fewer_heartbeats` |
| Late answers made it repeat its query, and each answer has a head | No repetition during a download | `download_before_the_first_vote_needs_one_heartbeat_per_second` |
| Each peer sent the instance's certificates six times | They wait for the end of the download | `instance_messages_for_a_peer_that_only_downloads_are_resent_once_afterwards` |
| Repeated heads, which also lengthen the parity of later heartbeats | An unchanged head waits 25.6 s | `head_for_a_lagging_peer_is_resent_at_growing_intervals` |
| By reading: congested peers were polled for later sets | A connected peer is not polled | None |

All bytes received, divided by the gap, in single runs at 300 ms on a saturated machine:

| Blocks | Mbit/s | Gap in MB | Before | After |
|---|---|---|---|---|
| Large | 8 | 12 | 1.63, 23 s | 1.32, 20 s |
| Large | 8 | 2.4 | | 1.88, 7 s |
| Large | 2 | 8.4 | | 1.87, 64 s |
| Large | 2 | 4 | **6.92**, 98 s | **2.16**, 38 s |
| Small | 8 | 1.5 to 2 | **5.31**, 21 s | **2.26**, 6 s |
| Small | 2 | 2 | **8.34**, 67 s | **2.39**, 19 s |

**Cost.** Peers count such a validator as alive for 2.5 s after a failure that closes no connection. Two expectations of existing tests fell with the traffic that they count.

**What remains.** A start costs about 2 MB whatever the gap: 90 links with post-quantum handshakes, their probes, and each peer's certificates. So all
traffic exceeds twice a gap of a few MB. A validator that falls behind while it votes keeps its frequent heartbeats, because it must detect a silent sequencer.

`test_a_start_among_31_validators_receives_at_most_twice_its_gap` is expected to fail. A proxy counts the TCP and UDP payloads that reach the peer port until the gap of 100 KB is closed
and each peer was heard. That gave 0.50 to 0.78 MB in ten runs, and 0.16 to 0.17 MB with four validators, with which the test passes. Its links have no delay, so the start is short.
A first version also forwarded loopback's probes of 45 KB, and failed even with four validators.

### Why protocol 5 cannot meet that bound

A model-made run split the bytes of that test by connection and by datagram length, on a busy machine. The bound allows 100 KB besides the gap.

| Traffic | KB |
|---|---|
| The gap | 106 |
| TLS handshakes and hellos: 2,081 bytes on each of 90 connections, of which the ClientHello has 1,476 | 187 |
| Other TCP bytes, mostly heads and certificates | 177 |
| Datagrams of at least 1,200 bytes, which is the length of probes | 294 |
| Shorter datagrams | 104 |

The ClientHellos alone take 133 KB, and the peers send them before the validator can answer. So the test would fail even with no probe, certificate or heartbeat, and we built no
variant without those. A fix needs one connection per link, which is another transport protocol, or a key exchange that is not post-quantum. Without probes the links would stay on TCP.
