# The node's services outlive a validator set

**Problem.** One `Instance` owned the files, listeners, links and core, and each set change replaced it. That closed every client
connection, and a rotation at peak load had a p99 of 5.6 s. The core's part is in `live-set-change.md`, the links' in `links-outlive-sets.md`.

## Decisions

| Question | Chosen | Rejected, without building it |
|---|---|---|
| How a service learns the set | One watched `OwnMembership`, replaced as a whole | A setter per service: readers could pair one set's key with another's indexes |
| Where the step runs | The supervisor joins the core's thread, steps the core and spawns the thread again. The transition is one sequential function, and takes 6 to 50 ms with its fsyncs, during most of which the core still runs | Commands to the core's thread, with a state machine for each role change |
| Downloads, challenges, discovery, the validator's own client | Restarted with each set. They name peers by index, and lose at most three ranges | Renumbering them |
| A disk failure | Still drops the API and the links with the files | Keeping the API without a ledger: it could only refuse, and a closed connection moves clients sooner |
| Open streams | They continue if the caller asks for `set_changes`, and otherwise end at their next response | See the first failure below |

## Measurements

`workloads/key_rotation_small.toml`: seven validators in six emulated sites, 3,000 tx/s, and a rotation of the busiest member's key. The figures are
for the 8 s after the fault. 0.3.0 is a release build, and the others are dev builds. The 32 cores were shared with compilers and tests
(load average 20 to 150), so only large differences count. Every run certified all 105,077 records, with no violation.

| Step, each added to the previous one | Runs | p99, ms | Longest commit gap, s |
|---|---|---|---|
| 0.3.0 | 1 | 2,287 | 0.80 |
| Services and core continue; the rotated validator still reopens its files | 1 | 912 | 0.35 |
| It rotates in place | 1 | 929 | 0.32 |
| Clients keep its stream until it announces the change | 1 | 1,231 | 0.31 |
| The links of its next key survive the step | 1 | 550 | 0.31 |

| Alternating runs | 0.3.0: p99, ms | Gap, s | After those steps: p99, ms | Gap, s |
|---|---|---|---|---|
| One key | 2,668; 2,269; 1,959 | 1.04; 1.11; 0.87 | 592; 595; 592 | 0.33; 0.31; 0.32 |
| Three keys (f + 1), in three seals within 2 s | 3,951; 4,724; 4,496 | 0.83; 0.85; 0.74 | 981; 822; 823 | 0.25; 0.29; 0.19 |

With one key, optimistic mode returned 6.4 to 6.5 s after the fault. What remains of the pause is the abort and the seal, about two round trips.
Rotating the farthest validator instead, with the fixes below, gave a p99 of 584 and 586 ms, and gaps of 0.35 and 0.32 s. A third run,
beside the whole test suite, gave 2,263 ms and 0.90 s, with slow commits also seconds after the seal.

## What failed

- **Continuing every stream (K475).** A program that verifies as documented learns the set only from a response's metadata, so it
  rejected an honest validator's next heads. A model-made black-box test found that. Continuing is now opt-in.
- **Dropping a retired key's stream at once.** A client that learned the set elsewhere dialed its home validator before that had the new key, and
  then avoided it for 4 s. Keeping the stream made the p99 worse at first, because it exposed the next fault.
- **Following the registry for pending keys.** The ledger enters the set a few fsyncs before the transport. A poll in between closed the next key's open
  links, and that lane committed a second late. The poll now waits while the two differ.
- **Closing a retired key's links at once.** In BFT mode a seal can follow its approval within one message delay. The rotated validator in Tokyo lost the
  votes in flight, waited 2 s for data over links that it no longer had, and restarted its core: a p99.9 of 1.8 to 3.0 s in the runs with three keys.
  Control and lane connections now linger for 0.7 s, and deliver nothing from the retired key. In one further run every core continued, with a p99.9 of 1.9 s.
  That lane still waits for the handshakes of the new key, which start only at the approval.
