# Fetches must not feed themselves

A fetch repairs a loss, but a late batch looks the same. Three times, in simulation, answers made more batches late.

| Execution | What happened | Change |
|---|---|---|
| A burst from the busiest member, no fault | Its announcements overtook its queued copies. Peers fetched from it, answers have priority, and its uplink queued for 1 s with almost no new data | The owner is asked last, and after 400 ms. f peers together may fetch half of an uplink |
| Ten colluders announce 240 full batches each, and send the last | 1.2 GB of data became 15 to 19 Gbit/s of answers. Each timeout asked f + 1 holders, whose copies caused the next timeouts. Requests waited over 18 s | One request per lane, a byte limit per answer, and three random holders: 6 s |
| The same | Answers used the budget that the holder's own lane waits for | Batches that no proposal needs are served only from spare uplink: 3.2 s |

So the rule "f + 1 holders at the first timeout" holds only for small items. For batches it buys a certain honest holder
with eleven copies. An honest leader holds all that it proposes, so it is asked second. For a faulty leader's certified
block, three random signers are all faulty with probability 0.09.

"Available" was also too weak. Ten colluders and eleven honest validators make a batch available, and if the colluders then
abstain, the ten others must fetch 8 MiB per lane for every block. Leaders now count only holders that have voted recently.

A full lane evicts unused batches, where we first planned to admit any batch that a proposal needs. A faulty leader could have used that to fill memory.
Batches from the vote log are never evicted, because a vote may have vouched for them.
