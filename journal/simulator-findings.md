# What the simulator found in the first core

No seed broke a safety invariant. The first large campaign had 12 real failures in 30,000 seeds, all of
liveness or memory. After the fixes in `core-liveness-review.md`, 13 of 55,000 seeds (n = 4 and 7) still failed.

| Finding | Execution | Fix |
|---|---|---|
| Grown timeouts outlast the fault | Views fail during a partition, so every timeout doubles to its cap of 2 or 3 s. An open view waits up to three collection timeouts and then a step timeout, so the view under way at the recovery could take 8 to 12 s. | Doubling adds at most 200 ms to the collection and 600 ms to a step. Only premature timeouts, which prove that a quorum needs the time, add up to 2.6 s to a step. |
| B5 splits open views | A validator that has just restarted proposes few batches. Some voters reject that as an omission and take the next lowest output, and the others do not. | The omission check does not apply to open views, as B6 always said. |
| Failed views spin | One validator is down and another has a wrong clock. Every view splits and is nullified without a timeout: 760 views in 7.5 s. All the certificates are kept, and were resent on every timeout. | After f + 16 nullified views, proposals wait 250 ms. Only the last 16 nullifications are resent. |
| A seal beside a Rejoin | Every proposer combines them, and every block is invalid. | Found by the review at the same time. |

With the first three fixes together, those 13 seeds passed and no other began to fail. We did not measure
each fix alone.

## A permanent halt after a restart

Two of the next 40,000 seeds never committed again. A validator replays its log before its first poll
adopts the last finalization, so it is still in view 1, and it dropped its own votes beyond view 9 as too
far ahead. It resent them to its peers but never counted them. With exactly a quorum up, and all of them
restarted, everyone held q - 1 nullify votes. Own votes now have no upper limit.

It was rare because any notarization in the log reveals the view, so a rotation had to come first, and
because few runs stayed in one BFT epoch for ten views. Our first script for it passed without the fix, for
the first reason. One seed in ten is now pinned to BFT mode.

## Premature timeouts made other waits longer

One of the next 100,000 seeds, at n = 31 with exactly 21 up, needed just over 5 s. One validator had
entered a view as closed, found its leader down and voted nullify. The other 20 voted notarize, and waited
2 s, because premature timeouts during the preceding fault had doubled the step timeout twice. A review
noted at the same time that faulty leaders can provoke those doublings and then stall for longer. A script
confirmed it: with a 200 ms round trip, one stalling leader delayed a commit by over 3 s.

Premature timeouts now extend only the wait after the validator's own notarize vote, which is the wait that
was too short. And a nullify vote counts towards the q votes after which a view without a notarization is
given up within one exchange timeout. Faulty validators gain nothing by that, because notarize votes for
an invented head already had the same effect.

## Two more in 480,000 seeds

- A permitted seal always went first, and is alone in its block. After an outage, requests waited for the
  seal's views, then 1 s for the epoch to abort, then for the handover: just over 5 s. A proposer
  now first orders batches that have waited half the progress timeout.
- A faulty validator drew the lowest output three views in a row, each time with data that some voters
  could not fetch. One of them waited for it while the others voted for the next proposal, and the quorum
  needed its vote. A voter now stops waiting once f + 1 have voted for another head. This seed is the only
  test of that change. A deliberate split still costs the view, as B6 accepts.

## The tail beyond 5 s

The next 640,000 seeds had 11 runs in which commits resumed late. Each lost several views in a row.

| Cause | Fix |
|---|---|
| Voters stop collecting when every *healthy* validator has proposed, but disagree on who that is. Some vote before a lower output is relayed. | After a failed open view, they wait for all validators or for the collection timeout. |
| Some voters have found the winner faulty and pass it over, and the others vote for it. | Only the first open view passes such proposers over. |
| A split view waited for the vote of a validator whose messages are ignored. | It does not count as outstanding. |
| Only the validator that combines a certificate broadcasts it. If that one is faulty, the others learned of the next view from heartbeats, 0.85 s later. | A validator that sees a vote of a later view fetches the certificate. |
| The leader's proposal for a closed view counted towards the q that make the others treat it as open. | Only proposals with a VRF proof count. |
| Abort histories were fetched only from their signer and the proposer. | Also from the voters. |

The first fix broke the slow-disk script: views were now nullified before their late notarization arrived,
which did not count as a premature timeout. It does now. It also let near validators give every view up
while a distant one was still collecting (one seed, at n = 5). A voter therefore stops collecting once f + 1
have voted for one head, and premature timeouts extend the wait for the votes beyond q. The script that we
wrote for this passes without those two changes, so they have no regression test. Of the six in the table,
only the certificate fetch has a script. We measured them together, by campaigns.

## The tail, second round

Three of 400,000 seeds still took 5.08 to 5.19 s, and pipelined terms (`bft-terms.md`) made the tail longer at
first. A campaign now prints the distribution of the time until commits resume, and its slowest seeds. We
expected lotteries that a faulty validator had won. Most slow seeds were instead one needed validator that
recovered its data slowly, or honest voters that disagreed.

| Cause | Fix |
|---|---|
| Blocks were fetched from a peer whose answers were ignored as faulty, one block per two round trips. | Ignored peers are asked last. |
| Parent links revealed missing blocks one per round trip, and pipelining leaves dozens unfinalized. | The answer includes up to 15 ancestors, and their batches are fetched at once. |
| Batches of an owner that had restarted were fetched one per round trip, although a holder had announced all of them. | Those that a proposer or voter announced are fetched together. |
| A fetch waited for a stale round trip of 1 s, plus backoff. | It waits at most the quorum round trip, and backs off only under congestion. |
| A validator next to a faulty one measured a short quorum round trip, and voted before the honest proposals arrived. | Heartbeats report that round trip, and timeouts use the (f + 1)-th longest. A voter also waits for q proposals. |
| A term ended by both a notarization and a nullification, so some followed a leader while the others collected. | A nullification, or the validator's own nullify vote, opens the next term, even after it has begun. |
| A faulty proposer won with data that nobody held, and voters waited three collection times. | A tip that fewer than f + 1 announced is passed over when the collection ends. |
| Early voters timed out while others still waited for data, which cost the finalization. | All time out one round trip after the data timeout, or later. A voter with no valid proposal nullifies at once. |

Seeds 0 to 9,999 at n = 4, with every run's links forced to 150 ms at most:

| Version, cumulative | p99 | p99.9 | Slowest |
|---|---|---|---|
| Pipelined terms | 2.37 s | 3.16 s | 3.97 s |
| Block ancestors, fetch timeouts, q proposals | 2.30 s | 3.31 s | 4.77 s |
| Common round trip, unannounced tips, and a step timeout *after* the data timeout | 2.39 s | 3.50 s | 4.77 s |
| Terms that end twice | 2.41 s | 3.28 s | 4.11 s |
| Announced batches | 2.36 s | 3.28 s | 3.97 s |
| The longer of the two timeouts instead of their sum | 2.24 s | 3.20 s | 3.99 s |

Each fix removed the executions that prompted it, and every change reshuffles the seeds. The p99.9 of 10,000 runs
is their tenth slowest, and these differences are mostly within its noise. Only the sum of the timeouts was a clear
mistake. `docs/testing.md` has the full campaign.

The first full campaign after these changes had five failures in 100,000 seeds:

- **A permanent halt that we had just introduced.** The new proposal window dropped a validator's own proposal
  during replay, as it once had its votes, and the new timeout waited for that proposal's fsync. A quorum that
  restarted in a late open view then neither voted nor timed out. 60,000 shorter runs had not shown it.
- A late finalization reset the memory that an open view had failed, so voters split twice in the same way.
- Three runs signed a Match and learned of damage in the same poll. The Match is now signed after the poll's events.

The next had none, and its slowest run took 4.52 s, against 5.16 s before these fixes. p99.9 did not move.

## A halt after a set change

A campaign of 100,098 seeds and 10,050 with set changes had ten failures.

- Seven were one permanent halt, in the real ledger too. The history file named the next set durably while the seal was
  still unsynced. After a power loss on all validators, each knew the next set and so only followed, and none had the
  seal. The ledger now syncs first.
- In one, round trips from the fault had made the progress timeout 4 s, and a faulty sequencer held its handover view
  (H4) for all of it. That view now lasts at most 1.5 s.
- Two lose several views in a row with exactly a quorum up. In each lost open view, one honest validator votes for another
  proposal than the rest, and every wait takes about 1 s. They are not fixed. A rerun found a third, with set changes,
  whose views we did not examine.

## Rejected

We let a voter pass over the previous view's winner if it had voted for it and f + 1 had not. That fixed its
seed, but three of the five failures in the next 480,000 seeds were splits that this rule had caused.

Preferring one third of the validators in each open view, in turn, would make three lost views in a row
impossible for f up to 2. It changes nothing at n = 31, so it would mostly have helped the simulator. Not built.

One lower cap for all timeouts would bring back the halt with a slow disk in the quorum. Resetting the
growth when a peer reconnects would let one faulty peer prevent all growth.

## Still open

- The 5 s limit is not a guarantee (B6). A faulty validator that draws the lowest output costs a view, and
  with exactly q validators up, so does one honest validator's late vote. `docs/testing.md` has the rate.
- While more than f validators are faulty, views can fail for ever, and B2 keeps a certificate for each:
  four per second, or about 20 MB per hour at n = 31.

## Review of the test changes for terms

Model-made, by a reader who did not write them and ran nothing. It found no forking execution, and three gaps:

- The init-order invariant exempts a pipelined vote without checking that both views are in one term. That is fixed.
- Four scripts ran only with one view per term. They now also run with 128.
- D6's mark, unlike D4's, did not extend to the end of the term. A reconstructed leader then signed a second proposal
  for a view that it had pipelined. The simulator hid that, because it forgot all votes above the mark, as D6 assumes. It
  now keeps those of the term, and the mark covers them. Votes in a later term still rest on the assumption.

A second reader found the doubled load of `a_throttled_validator_catches_up_each_time_despite_false_heights`
as strict as before. Its old 38 MiB fit a link's buffers, so the validator often needed no catch-up.
