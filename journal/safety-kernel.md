# The safety kernel

## Problem

A model-made review found that an audit of safety had to read about 5,200 of the consensus core's 8,700 lines.
`Voter::cast` checked only the high-water marks and signed any digest, `Environment::sign` signed any type, votes
included, and the justification of a vote was spread over functions that also read timers. Every timer was about
to be replaced, so each of those edits could have caused a fork. The model check would not have noticed, because it
ran a restatement of the voting rules.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Move `Voter` as it was | It prevents equivocation, but not a vote on the wrong parent |
| The kernel owns tallies, the block tree and all certificates | About 1,000 more lines, which also fetch data and blame peers. Every message order becomes a model state |
| Each vote takes its justification as an argument | 1,400 lines. The state is the marks, the committed state, the accepted chain and one prepare certificate |

Justifications are types that only the kernel constructs: `Verified<T>`, `AbortedEpoch`, `InitHistory`,
`CertifiedViews` and `JustifiedProposal`. The tally's one batch verification is now the constructor of `Verified`, so
a block costs no further signature check. Two checks are new, both off that path: the head that catch-up reports, and
the system entry of a handover or seal, once per vote. A first version verified that entry at each poll.

The kernel still trusts the builder, the log and its replay, and the decision to enable voting (D3, D4, D6). An audit
of those reads `consensus/recovery/`, `validator/restore.rs`, `own_votes.rs`, `record.rs`, `chain/` and the validity of batches.

## Conditions that were implicit

The old code was safe only through the order of its calls in three places. The kernel now checks each.

- **No finalize vote at or below the finalized view.** A finalization releases earlier nullify votes, so a caller with
  an old notarization could finalize a view that it had nullified. Without the check the model finds a fork in three views.
- **An abort history covers the accept and commit votes.** It was read from the block tree, and a missing header
  silently emptied it. The kernel keeps the accepted chain, and refuses a history whose certificates do not reach it.
- **No abort history for an epoch whose marks a later epoch has replaced.** This needs a ledger that is two epochs
  older than the vote log. The first kernel allowed it, on the guess that it is harmless, and the model reported a
  violation of abort order. It cannot fork, because that epoch's handover is already final, but the history was false.

## Unchanged behavior

The simulator's whole traces before and after are byte-identical for seeds 0 to 1,999 and for 200 seeds with set
changes. That comparison found two mistakes: tallies that were no longer pruned at a finalization (5 of 40 traces
differed), and a prepare certificate that was no longer resent after its epoch (265 of 2,200).

CPU time for 100 seeds, in a test build on a busy machine, alternated six times: 8.3 to 10.0 s before and 8.9 to 11.5 s
after, higher in five pairs. Two simultaneous profiles had 58,299 and 56,157 samples. The second had more curve
arithmetic, which led to the repeated verification above. The time was not measured again after its removal.

## The model check

The [earlier model](model-check.md) ran view by view, which is a statement about the policy. A search over three real
voters with calls in any order was estimated at 70 million states for three views, and was not built. Instead a state is
the set of existing certificates. One voter's executions are enumerated per state, and a certificate forms if three of them
hold its votes. Votes that complete no certificate then multiply no states.

One thread, test build, busy machine. No run found a violation.

| Epochs | Depth | Branches | Views | Term | Certificate sets | Voter states | Kernel calls | Time | In CI |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 2 | 3 | | | 414 | 3,810 | 0.3 M | 2 s | yes |
| 1 | 3 | 2 | | | 4,988 | 13,464 | 1.1 M | 61 s | yes |
| 2 | 1 | 2 | 1 | 1 | 144 | 4,320 | 0.5 M | 1 s | yes |
| 2 | 0 | 2 | 3 | 2 | 424 | 10,164 | 10.6 M | 22 s | yes |
| 2 | 0 | 2 | 3 | 1 | 328 | 10,582 | 10.6 M | 63 s | |
| 2 | 0 | 2 | 3 | 3 | 393 | 8,960 | 8.0 M | 63 s | |
| 2 | 1 | 2 | 2 | 1 | 1,056 | 51,408 | 33 M | 75 s | |
| 3 | 0 | 2 | 2 | 2 | 69 | 23,982 | 5.3 M | 6 s | with terms of 1 |
| 3 | 1 | 2 | 2 | 2 | 1,984 | 373,338 | 218 M | 887 s | |

| Change | Gain |
|---|---|
| Identify a voter by the slots of votes whose digests no rule reads, and ignore an ended epoch's state | 24,036 to 3,810 voter states in the first row |
| Copy a voter only when a call can change it | 40 to 22 s in the fourth row |
| Merge abort histories that name the same blocks | The second row finishes in 61 s; it had been stopped at 70 s |

This costs coverage and time. The earlier model ran four epochs at depth 2 in 5 s, and all its tests took 17 s on two
cores; these take about 100 s of CPU time. A second abort is no longer modeled, so certificates of an earlier epoch are
given from the start. The gain is that a bug in the code fails the check.

## A second abort, and more depth

A search of four epochs over the real kernel is out of reach. `--follows-abort` instead drives a real voter through one abort, handover and seal,
and searches from there. Every honest validator starts with that voter's marks and stale prepare certificate. Other executions of the first two
epochs are not covered, so this is still narrower than the earlier model. No run found a violation.

| After an abort | Depth | Branches | Views | Term | Certificate sets | CPU time, at opt-level 1 | In CI |
|---|---|---|---|---|---|---|---|
| no | 2 | 2 | 1 | 1 | 3,337 | 160 s | |
| yes | 2 | 2 | 1 | 1 | 3,337 | 192 s; 181 s with the model at opt-level 3 | yes |
| no | 1 | 2 | 2 | 2 | 1,184 | 99 s | yes |
| yes | 0 | 2 | 3 | 2 | 424 | 35 s | yes |
| yes | 2 | 3 | 1 | 1 | | Stopped unfinished after 400 s on a busy machine | |
| no | 2 | 1 | 2 | 2 | | The same | |

## Planted bugs

Six bugs outside the kernel are options of the model: n - 1 accept votes commit, and a restart forgets one kind of
vote. The earlier model's other bugs were planted in the kernel's source, and the model found each. One guess was
wrong: removing only the reader's check of parent links violates nothing at depth 2. The author's check must go too, as it
did in the earlier model.

All 59 mutants of `tools/mutants.toml` that moved or are new are caught. Two that moved now name a test of the kernel alone,
because another check refuses the simulator's message first.
