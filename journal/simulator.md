# The simulator's design, and whether it finds bugs

## Problem

The protocol had three reviews on paper and no execution. We wanted 100,000 seeds in about 10 minutes on
32 cores, which is 190 ms per seed, with 5% of them at 31 validators.

## Choices

**Real cryptography.** We expected signatures and VRF proofs to break the budget, and considered a Cargo
feature with fake ones. Feature unification could put that into a release binary, so we measured first.
With one committee per thread, whose cache verifies each signature once for all validators, and batch
validity memoized by digest, the mix took 76 ms per seed (30,000 seeds, 10 threads, 229 s). No fake was
needed, and we did not profile further.

**Judge the votes, not the ledgers.** Comparing ledgers finds a fork only if two validators receive
conflicting certificates. The invariants instead count every vote when it is sent, and assume that faulty
validators sign everything. An honest vote that omits a certifiable block fails at once. That check is
the one that caught planted bugs 1, 3 and 16 below.

**The weakest driver.** A sync covers nothing after its ticket, and old log files are deleted at the
earliest permitted moment. A real driver is usually more generous, which would hide a missing sync.

**Behaviors wrap the real core.** Separately implemented Byzantine validators could do more, but would not run in
real nodes under load, and would decay as the protocol changes. The price is that a wrapper only distorts
what an honest core would do. Scripts that sign arbitrary messages cover the rest.

**Faults are drawn during the run**, so that they can aim at the leader and at the moment after a switch.
A schedule drawn in advance could be shrunk automatically, but traces were short enough to read.

## Mutation test

The first 200 seeds found almost nothing, which says as much about a simulator as about a core. So we
planted 19 bugs, one at a time, and ran 1,000 seeds at n = 4 and the 44 scripts of that time.

| | Planted bug | Failed seeds | Failed scripts |
|---|---|---|---|
| 1 | H2 extends only with q histories | 3 | 1 |
| 2 | H2 extends with one history | 12 | 1 |
| 3 | H2 ignores prepare certificates | 5 | 1 |
| 4 | A history's parent links are not checked | 0 | 1 |
| 5 | A history's certificates may be of any epoch | 0 | 1 |
| 6 | Votes leave before their sync | 993 | 44 |
| 7 | Finalize after nullify | 376 | 10 |
| 8 | Log rotation drops the last votes | 413 | 1 |
| 9 | Log rotation drops batches | 704 | 7 |
| 10 | A missing log is not state loss | 0 | 1 |
| 11 | Skipped views need no nullification | 0 | 0 |
| 12 | View certificates are not logged | 0 | 2 |
| 13 | Deduplication ignores uncommitted ancestors | 427 | 13 |
| 14 | A block need not extend its proposal's parent | 0 | 0 |
| 15 | One verification statement suffices | 14 | 0 |
| 16 | n - 1 accept votes commit | 7 | 2 |
| 17 | A validator leaves its accepted chain | 0 | 0 |
| 18 | Prepare certificates are not logged | 0 | 0 |
| 19 | Commit votes are never pruned | 0 | 1 |

Four survived. We added three scripts, which fail for those four, and extended the init order check from
earlier epochs to earlier views. Random seeds alone caught 10 of 19. They are weak where a bug needs one
exact Byzantine message, so a new validity check needs a script, however many seeds pass.

## Checks that were wrong

- Init order first required every committed block of an earlier epoch. A handover also commits the rest of
  its init history, which a competing handover may legally omit (H1).
- Durability failed for a proposal that left after a slow sync, when the ledger had already ruled its block
  out and a rotation had dropped it. Such blocks are now exempt.
- A rejoining validator relayed a proposal that it had signed before its loss. We took that for a vote,
  injected one more fault, and exceeded f.
- Under overload, blocks committed steadily while full lanes refused the probe request for over 5 s, as L5
  permits. Applying the limit to each next block only while a lane is full was wrong too: lanes refill, and
  an admitted request can wait behind a whole window. It now applies to each next block until a first probe
  commits. After the clients are served, a second probe gets the plain 5 s.
- Durability failed for a vote that was logged before a kill, and first left inside a certificate after a
  rotation had replaced its record by a higher mark. A durable higher mark of its kind now suffices.

## Review of the changed checks

An independent model-made review, of every change to `crates/simulator` after `eeb3f8f`.
Four changes had lost strictness without a reason, and the list above names none of those losses.

| Commit | Change | Verdict |
|---|---|---|
| `1cefa4b` | Init order requires only blocks that an epoch's own votes certify | Right: H1 lets handovers compete. Commit order still covers the rest. |
| `1cefa4b` | Only a plain vote ends a state loss | Right: a validator relays proposals that it signed earlier. |
| `1cefa4b` | One limit of 1,024 n items replaces the builder's limit of 512 blocks | **Weaker** for the builder, 8 to 62 times. Both limits now apply. |
| `8bc6cb3` | Durability exempts a block that conflicts with the synced ledger | Right: it cannot commit, and the vote's own record is still required. |
| `da9483e` | While a lane is full, the 5 s apply to each next block | Right (L5). It covers only the overloaded 2% of runs, and every request is still due within 60 s. |
| `da9483e` | A slow fsync takes 600 ms instead of 0 to 800 ms | **Weaker** at the maximum, though stricter on average. It now takes 800 ms. |
| `da9483e` | Scripts wait 5 s for equal ledgers instead of 20 s | Stricter. |
| `a07739a` | Init order covers earlier views, and links reach 150 ms | Stricter, but it took the last certified height in place of the highest. That is **weaker** exactly when a later view certifies an ancestor. It is the highest again. |
| `81a145d` | The wait for the backlog's next block also ends when no lane is full | Needed, because a lane can drain without a new block. But the probe request then got another 5 s, so a commit gap of 10 s passed: **weaker**. It now gets the remainder. |
| `81a145d` | One seed in ten is pinned to BFT mode and skips the switch back | Right. The extra draw changed every seed's run, so the two seeds that had failed no longer test the fix. The script does: it catches the mutant `own_late_vote_is_dropped`. |
| `3aa78f5` | That script rotates the log | Stricter. |

With the four restored, seeds 0 to 1,999 and all scripts pass.

A second review, also model-made and not by the author, covers the later changes.

| Commit | Change | Verdict |
|---|---|---|
| `b819a39` | Under overload the 5 s apply to each next block until a first probe commits | Right, and it replaces the remainder above. No commit gap over 5 s passes, that probe is due within 60 s, and a second one within 5 s. |
| `b819a39` | A durable higher mark of its kind stands in for a vote's record | Right: the mark forbids every conflicting vote. The highest vote of each kind still needs its own record, and every vote its blocks and batches. Both mutants that send a vote before its fsync are still caught. |
| `b819a39` | A validator with a Byzantine behavior does not end its state loss by voting | Right: it is already exempt as faulty. |
| `1702087` | Log reconstruction removes some of the validator's votes from the invariants | Right as a model of D6, and only its scripts call it. Those scripts therefore assume, and do not show, that nobody kept such a vote. |
