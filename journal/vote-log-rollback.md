# A restart cannot be safe without trusting the vote log

## Problem

MACs show that a log is the validator's own, but not that it is the latest. An editor without the key can cut it, or put an older copy back,
while the validator is stopped. D3 finds that if one of the first q - 1 peers to answer holds a later vote. Otherwise the validator may sign
twice. We looked for a start-up rule that needs no freshness. The argument below is model-made, and not machine-checked.

## Why no start-up rule suffices

Take a validator v, a set A of f peers, and the other 2f peers B. View w is notarized, and the validators of B time out in it.

1. v has not voted finalize. It loses power and restarts, and A has crashed. There are f faults, so commits must resume. Every quorum
   is v and B, and B has voted nullify, so v must vote nullify in w.
2. v has voted finalize, and only A has received that vote. v stops, its log is cut to that of the first execution, and the messages
   of A are delayed.

v has the same disk and receives the same messages in both. So it votes nullify in the second too, and A holds evidence against it.
An abort history that omits an accept vote gives the same result in optimistic mode. No timeout helps, since A may be delayed for
longer. The two executions must therefore differ in something that is written *before* each vote leaves, where the editor cannot reach it.

## Options

| Option | After a power loss on all 31 | Verdict |
|---|---|---|
| Treat every start as a state loss (D4) | No quorum is left to commit a Rejoin. That already happens with 11 | It turns a tolerated fault into a manual reconstruction |
| Rejoin if that commits within a time limit, and otherwise trust the log | Commits resume later by that limit | The second execution outlasts it. Meanwhile each restarted validator is one more fault |
| Wait for all n - 1 answers | One machine that stays down halts the ledger | And a faulty peer can still withhold the vote |
| Abstain in the current term or epoch | Nobody can end it: that takes q nullify votes or abort histories, which both deny earlier votes | |
| Log each vote at q - 1 peers before signing it | No cost | It adds a quorum round trip and an fsync to each vote, where a commit now takes three or four one-way delays. Two such sets share only f peers, so the validator is still one of the f faults |
| A monotonic counter in hardware, raised for each fsync | No cost | It would work, but every member would need such a device that takes about 100 writes a second. None was available to test |
| **Count the validator among the f faults** | No cost | The requirement already counts a node whose stored history is edited among the 10 |

## What remains

A rollback escapes D3 only if none of the peers that answer holds a removed vote, in memory or in a logged certificate. Votes are broadcast, so
in practice the cut must remove only votes that were in flight, or all peers must restart too. The result is never a fork or a lost certificate
while there are at most f faults. At worst it is evidence against a validator whose files really were edited.

`block_survives_f_undetected_rollbacks_and_power_loss_on_all_validators` runs this at n = 4 and 7. All validators accept a block and lose power,
f return without their vote and nobody detects it, and f others stay down. The block commits.
