# Entering a validator set in memory, and planned stops

## Problem

Each set change replaced the core (`validator-set-changes.md`). That dropped the uncommitted batches, grants and round trips, and repeated the
start-up query. One key rotation at 40,000 tx/s gave a p99 of 5.6 s and a commit gap of 1.9 s. A restart cost the timeout of a crash.

## Options

| Question | Option | Decision |
|---|---|---|
| Lanes in memory | Maps by `MemberId` | Rejected unbuilt: ids are unbounded, and holders are bit sets on the hot path. Stored blocks name tips by index anyway |
| | Dense arrays, moved once at the seal | Chosen. `Reindexing` maps statements by key, and measurements by member |
| A link's peer | `MemberId` | Rejected: a queued frame of a stolen key would count for the new key, and a candidate has no id |
| | Its public key, with the set number in the frame | Chosen. It costs 4 bytes per control message and 8 per relayed batch |
| Batch version 2 | Another digest for the same signature | Rejected: a relay could fork an honest lane by changing one byte |
| | Another signature tag | Rejected: every verifier of evidence would need both tags |
| | The same digest and signature | Chosen. A changed version gives the same batch, or a forgery on another lane. An owner could then equivocate across versions (K450), so evidence no longer compares `owner`. Every release took a new incarnation in each set, so no honest batches conflict |
| Vote log | A new file | Rejected: it rewrites every uncommitted batch before the first vote |
| | A marker in the open file | Chosen. The replay carries batches and identities across it |
| Log identity | A fresh log of a continuing member is a state loss | Rejected: eleven members that move to new machines would halt the ledger |
| | Vote while 2f peers of the set hold it | Chosen. Only a new key, or a change of over f keys, waits a round trip |
| A stopping leader | It votes nullify | Rejected: the nullification and the open view add about four message delays |
| | Its heartbeat names a successor | Chosen. It adds one delay, and also covers the terms during the outage |

A relay assignment now signs its set number. Otherwise the next holder of a relay's index could replay one, and get its honest owner penalized.

## Results

The seal takes three message delays in which nothing is ordered. So the floor is seven delays for a request, and eight for one that is batched again.
With delays of 80 to 90 ms the scripts measure 620 to 640 ms, and up to 720 ms for a rotation.

One run of the load simulator, with the faults of a maintenance workload at 40,000 tx/s on `world.toml`. It assumes 20 ms to sync the seal, open
links for the next key, and a free ledger check. Without a fault its p99 is 378 ms.

| Rotated validator | p99 of 10 s | Maximum | Commit gap | Optimistic again after |
|---|---|---|---|---|
| The busiest | 617 ms | 793 ms | 0.35 s | 5.9 s |
| The sequencer | 650 ms | 839 ms | 0.40 s | 5.9 s |
| The farthest | 604 ms | 813 ms | 0.35 s | 6.0 s |

## What failed

- The rotated validator lost the batches that were on their way to its old key, and fetched them while its clients waited. Owners now resend one round trip of batches.
- The seal's proposer did not lead first, because view 1 is in term 1, and the seal waited a pacing interval. With the first fix these took a script's rotation from 920 to 760 ms. We did not measure them apart.
- Those scripts first measured while the pacing was still raised by their own added link delay. They now wait 15 s instead of 10.
- 10 of 8,000 random runs panicked on a queued event with an index of the larger previous set. Such events now name a key. 45,000 runs then passed.

## Left

A new set knows no distant validators until its first seal, so a later term can have a median of 420 ms instead of 285. Keeping that
mark would change the replay of released history. The seal back into optimistic mode pauses almost as long as the set change.
