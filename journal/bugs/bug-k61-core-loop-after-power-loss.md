# K61: a power loss left the core in an infinite loop

**Found by** the model-made core test. After a power loss on all validators, 1,350 blocks after a seal, every core
thread spun without end and nothing committed.

**Cause.** The table of pending commit certificates held 1,024, and evicted the lowest, which is the one that commits
next. The replay thus lost the seal's finalization. The votes for it were combined again, the result was evicted at once
and still reported as new, and that asked for another pass over the rules.

**Fix.**

- A replay keeps every logged certificate. The log bounds them, as it does its blocks and batches.
- A full table evicts from its middle. It keeps the lowest, the highest, and the highest of the current epoch. A certificate
  that is evicted at once is neither logged nor a reason for another pass. This also covers a late catch-up.
- A poll returns after 64 passes and asks for the next at once, so no rule can keep the core from its events. The simulator
  reports a core that keeps doing that.

Reading the other tables at their limits found two more faults:

- The depth limit of 512 blocks dropped a validator's own replayed votes and proposals in optimistic mode, which cost an
  abort after each long replay. Own messages now have no upper limit, as in BFT mode.
- A lane that was full of an earlier start's batches without their ancestor refused its owner for good. A batch of a later
  incarnation now evicts them.

Deferred messages, missing-batch slots, fetches, proposals, the vote history and the evidence pool drop only what is resent
or requested again. `bug-k12-failing-views.md` has the tables without a bound.

**Tests.** The three in `scripted/table_limits.rs` fail without the fix; the first does not end. `chain/pending.rs` tests the eviction order.

With the loop gone, the first commit still came 9.1 s after the restart, because each replayed block visited all later ones. A replay now
commits 32 blocks at a time and prefetches nothing, and the same case took 1.5 s (one run each, on a busy machine).

**Cost.** None measured.
