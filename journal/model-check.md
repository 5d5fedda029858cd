# The model check of abort, handover and seal

This records the first model. [safety-kernel.md](safety-kernel.md) describes the one that replaced it, and
[header-vote-model.md](header-vote-model.md) its extension to header votes.

## Problem

H2 had only been checked for one epoch with valid parent links and no crashes. The implementation also departs from
the design in O2: a validator may accept any block that is higher than its last accepted block and whose parent is
that block, the seal, or a block that it holds a commit certificate for. So it may leave an uncommitted chain for
the committed one. Both needed an exhaustive check over several epochs that fits in CI.

## Choice

`crates/model` is a breadth-first search of about 100 lines over a model of four validators. Stateright was not
tried: the search has to cache calls into the real code, and its symmetry reduction is one `sort`.

`AbortHistory::is_valid` and `select_init_head` are the real functions, called on real headers and signatures. The
Byzantine validator offers every combination of existing certificates (earlier epochs included) with every path
segment of the block tree, so the real validation decides what counts. The voting rules of O2 and B1 to B4 are
restated in the model, because the implementation mixes them with timers and I/O; the simulator covers that code.
The crate's documentation lists the reductions and why each is sound.

## State counts

One thread, release build, on a shared 32-core machine under heavy load. Counts are per epoch, starting with an
optimistic one. Depth is that of the optimistic block tree. No run found a violation.

| Version | Depth | Branches | Views | States | Time |
|---|---|---|---|---|---|
| First | 2 | 2 | 3 | 454,701 + 4,318,738 + 1,364,103 + 5,670,166 | 36 s |
| First | 3 | 2 | - | one epoch did not finish in 40 s | |
| Final | 2 | 2 | 3 | 27,082 + 315,176 + 81,246 + 427,612 | 2.8 s |
| Final, in CI | 2 | 3 | 3 | 28,104 + 570,757 + 84,312 + 1,120,583 | 4.6 s |
| Final, in CI | 3 | 2 | - | 925,824 (one epoch) | 12 s |
| Final, default | 3 | 2 | 3 | 925,824 + 2,733,815 + 3,703,296 + 3,108,034 | 78 s, 1.7 GB |
| Final | 2 | 2 | 5 | 27,082 + 16,170,070 + 81,246 + 21,661,742 | 144 s, 6.8 GB |

`cargo test -p kiravale-model` takes 17 s on 2 cores. `cargo run --release -p kiravale-model` runs the default
bounds; `--help` lists the others, and `--mutation NAME` prints a counterexample.

The first version kept a volatile and a durable copy of each validator, received certificates in steps of their
own, and remembered who cast each vote. The final one counts votes per block and receives a certificate in the step
that uses it (17 times fewer optimistic states, together). It also casts a view's notarize votes before its other
votes and drops init heads that no proposal can reach any more (14 times fewer BFT states, together).

That has a consequence for crashes. With every vote durable before it is sent, a crash only loses certificates that
no vote has used, which equals never having received them. The first version modeled that loss explicitly and
passed; in the final one a crash changes a state only under a planted D1 bug. Whether the real log replay restores
what the model assumes is a question for the simulator.

## Planted bugs

Each is a test, and fails at depth 2 with two views.

| Mutation | Violates | In epoch |
|---|---|---|
| n - 1 accept votes commit | abort order | 1 |
| H2 threshold one too low | init order | 1 |
| H2 threshold one too high | abort order | 1 |
| Certificates of an earlier epoch count | abort order | 3 |
| Truncated history | abort order | 1 |
| Unverified parent links | abort order | 1 |
| O2 without "higher than the last accepted block" | commit order | 1 |
| O2 with an uncommitted parent on another chain | commit order | 1 |
| A crash loses the accept vote | abort order | 1 |
| A crash loses the prepare certificate | abort order | 1 |
| A crash loses the notarize vote | commit order | 2 |
| Finalize after nullify | commit order | 2 |
| Voters do not recompute H2 | init order | 2 |

Both conditions of the new O2 rule are therefore necessary. A wrong guess: a threshold that is too low was expected
to fork. The shortest counterexample is instead an init history that no honest validator stores, so the model checks
for an honest accepter as part of init order.

## Terms

With pipelined terms (B9), a validator's last notarize vote and its nullify vote carry into the next view. At depth
2 with three views and terms of two, four epochs have 5.1 million states with two branches (8 s), and 14.0 million with
three (25 s, now the default). Four views with terms of three pass at depth 1. Two more planted bugs fail it: a
finalize vote later in a nullified term, and a pipelined vote on another validator's vote.

## Not covered

Liveness, state loss and Rejoin (D4), validator-set changes, and n above 4.
