# K234: the cores' own traffic blocked catch-up on a slow link

**Found by** the model-made catch-up test, on real processes with a round trip of 300 ms and 2 to 50 Mbit/s. With 31 validators, catch-up at
2 Mbit/s never completed.

| Cause | Measured | Fix |
|---|---|---|
| Every peer resent its head and certificates every 400 ms | 4.5 Mbit/s on an idle ledger | The interval doubles until the validator reaches that head |
| A block beyond the tree's depth was dropped and fetched again | 54,597 answers for 1,171 blocks | No block is fetched at that distance |
| The pause of batch fetches ended although imports advanced | 5 MB for a gap of 11 MB | Each import starts it again |
| The pause began only after 300 ms | 15 MB | Over 128 blocks behind, it begins at once |

**Tests.** `head_for_a_lagging_peer_is_resent_at_growing_intervals` and `download_that_is_far_behind_or_advances_is_not_duplicated_by_fetches`.

**Cost.** A head that is lost without a reconnection is resent after up to 1.6 s instead of 0.4 s.
