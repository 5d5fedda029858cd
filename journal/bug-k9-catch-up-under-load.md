# K9: catch-up was slower than the ledger grew (partly open)

**Found by** model-made runs on [real machines](thousand-machines.md), and one of two runs of `catch_up_50gb.toml`. Optimistic mode returned only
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

## Open, with no test

- **A link with little spare capacity.** For its last 128 blocks a validator also receives the live batches. The congestion moves its lanes to TCP, where
  they stayed behind. We wrote a test on an emulated link, but it also stayed in BFT mode without the restart, so we dropped it. The late return after a plain restart did not reproduce.
- **31 validators on 2 Mbit/s,** where control traffic and loss leave little of the link, and **small gaps on 8 Mbit/s.** 90 handshakes, control traffic and up to f + 1 copies of
  the first header add 3 to 7 MB, and fetches of large batches up to 5 more.
