# A level-triggered core, and one vote type

## Problem

Data reaches a validator in any order: a vote before its proposal, a proposal before its batches, a
commit certificate before the block, the same block by consensus and by catch-up. Operators of other
BFT systems report deadlocks and double application from exactly those orders. Restart adds another
order: the log's.

## Options

1. One handler per input that performs all consequences. Each handler must then know every rule that
   its input can complete, and each arrival order is its own code path.
2. Handlers only record facts. One poll evaluates every rule against the current state.

We chose 2. A rule is written once, as "if the state permits, do it", and returns `Pending` after
asking for what it lacks. The cost is evaluating rules that cannot fire; the lane scans, the only
large ones, are behind change flags. Log replay uses the live handlers: a record is a message from
oneself.

## Decisions that followed

- **Everything that must be durable is a `Vote`** (kind, epoch, round, digest), including BFT
  proposals and abort histories, which are signed by digest. The double-signing guard is then one
  rule: sign only above the last vote of that kind. The same seven marks are the high-water marks of
  D4, the set to resend, and what a peer shows in D3. `Voter` is the only code that signs a vote, and
  it hands the signature out only after the sync, so D1 does not depend on callers.
- **A BFT vote names the ledger head, not the proposal.** Two proposals with one head have the same
  effect, and a view has at most one notarized head, which is all that Simplex's argument uses. A voter
  then needs only the parent's notarization and block, never the parent proposal, and both modes share
  one certificate format.
- **The sequencer's accept vote is its proposal signature.** One signature less per block, and
  equivocation is two conflicting votes like any other.
- **The header commits to the block's inputs**, as a delta of the cut. A block fetched by hash is then
  self-certifying, and the ledger stores about 60 bytes per advanced lane instead of 1.8 KB per block.
  That matters when most blocks hold one entry.
- **`ChainState` is a fold over the blocks.** Epoch, sequencer, seed, cut and backoffs come from the
  ledger, so catch-up and restart need no separate state transfer.
- **Validators' signatures are verified on the core's thread**, against the design, which puts all
  verification elsewhere. Verifying each vote on arrival costs 39 us x 60 votes per block. Counting them
  unverified (the link is authenticated) and verifying a quorum as one batch costs under half of that,
  and the core has nothing else to do while it waits for that answer. Client signatures and block
  building stay off the thread.
- **An empty batch gives R3 its fresh head.** The design had a special kind of pending work for it.
