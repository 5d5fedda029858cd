# Review of the live set change and of planned stops

A model-made review, by a model that wrote none of the reviewed code. It read the arguments of G4, G5, D3 and A4 in `docs/protocol.md`, and compared
them with the kernel, the core, the batch format, the chain state, the node's step between sets and the key directory of the transport.

It found no fork, double vote, lost or duplicated request, or conviction of an honest validator. It found four faults of liveness.

## Faults

Each is fixed, and its test in `crates/simulator/tests/scripted` names its id and fails without the fix. The reviewer wrote the fixes, so they have had no independent review.

| Id | What one faulty validator could do | Fix |
|---|---|---|
| K490 | As the leader, name another successor to each voter. Each then passed over another honest proposer, so no honest proposal of the next open view got a quorum | Voters pass over the leader that stopped |
| K491 | Store 46,092 relay assignments of the next set at a peer, at any time. The step into that set verified them all at once, in 1.5 s. Ten such validators would cost 15 s | At most 512 events per key |
| K492 | Make a peer panic at a removal, if its verifications waited for over 1 s. A batch that was evicted and sent again had two jobs, and the second result counted with its old index | One job per batch id |
| K493 | Send a retired key's batch again while its old job ran. Its requests then counted as being verified for good, so the peer verified no batch with late statements (L4) | A stale result releases that count |

## What holds

This is from reading the code, and not from new tests.

| Claim | Why |
|---|---|
| G4, steps 1 to 3 | `apply_block` refuses a child of a seal, and the kernel has no epoch there. `Voter::enter_next_set` requires the committed header to be the set's opening seal, and drops unreleased votes |
| G4, step 4 | `adopt_committee` syncs the ledger before the core enters. The marker is the first record of the set, and a start that lacks it rotates the log first |
| G4, step 5 | Holders, verifiers and announcements move by key. Validity that needed a retired key's statement is reset. Only fetch answers and evidence read the cache of committed batches, which keeps old ids |
| Requests | A new key takes its requests from the own batches, which are never evicted. R2 removes repetitions |
| Conflicting batches without `owner` | Both signatures are of one key. Releases 0.1.0 to 0.3.0 raised the start counter in each core, and so in each set. Only a new key repeats a sequence number |
| Batch versions | A changed version gives the same encoding, or an id in another lane, whose key did not sign it |
| D3 | Any q - 1 of n - 1 peers omit f, so they include f of 2f holders, of which at most f - 1 are faulty. With f peers down, n - 1 - f is still at least 2f |
| T5 | An answer reads the set, the status and the head in that order, and is refused if the ledger then has that set's seal |
| A4 | A successor restarts no deadline. The ledger blames the scheduled leader, so naming an honest successor shifts no backoff. With four validators, a stalling sequencer that claims a stop delays a request by 1.2 s in a script |

## Limits that remain

- That sequencer's abort counts as planned, so S5 can elect it again. Each faulty validator can do so three times, and then once per 10 minutes.
  A rule that relaxes the ledger check (S1) in planned epochs must not take them as free of faults.
- A stopping validator chooses its successor by reported round trips, so a faulty peer can have itself chosen. The stopped validator's leader backoff bounds the failed terms.
- A query discards its sender's early votes instead of showing them. A validator that votes in the new set, is rolled back, and passes D3 while q - 1 peers
  are still in the old set does not detect its state loss. It is one of the f faults. No test shows this.
- A replaced core does not cancel its queued verification jobs. One that outlasted the catch-up would report an id of the old set to the next core. No test shows this.

## Not checked

- The model check (`crates/model`) was read and not run. Its set change keeps all four keys and ends with the new set's first view, so it covers
  steps 1 to 4 of G4. Step 5, shifted indexes and D3 rest on the simulator alone.
- No process was run. The node was only read, without its key files, storage secret, set discovery, signal handling and the client's side of T5.
- Of the transport, only the key directory and the outbox were read, and not the handshake, sessions or set exchange.
- The scripts have one faulty validator among four or five. Nothing ran with ten colluders or under load, and censorship was only reasoned about.
- Reconstruction (D6) and suspension (S6) across a seal.
