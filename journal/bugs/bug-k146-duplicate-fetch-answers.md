# K146: duplicate fetch answers blocked slow links for minutes

**Found by** the model-made history test, after a burst on paths of 10 Mbit/s.

**Cause.** A fetch is repeated after a round trip and at most 200 ms, and each repetition queued another copy behind the first.

**Fix.** A link holds a batch once, from its queueing until the peer acknowledges it. An urgent request moves a waiting copy
forward instead of adding one. Our first fix looked only at the queue, and the case still failed: a session's window of 16 MiB
empties the queue at once. Records now commit 6.8 s after the burst, and one validator sent 10 MB of urgent batches instead of 66 MB.

The same repetitions also downloaded, from several holders, the blocks that catch-up was downloading (K71). While f + 1 peers can
serve that download, batch fetches now pause for 10 s, doubled after each round.

**Tests.** `repeated_frame_is_queued_once_at_its_highest_priority` fails if the queue does not deduplicate. No test covers the call of that operation by the node.
`batch_fetches_back_off_while_an_honest_peer_can_serve_the_block` fails without the pause, with 172 requests in 60 s.

**Cost.** A scan of the peer's queue for each batch that is sent to one peer.
