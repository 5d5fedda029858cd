# The model check and the review of header votes

The model, its tests and the review are model-made, by a model that did not write the rules.

## Problem

C1 to C4 let a validator vote without a block's data. An earlier draft of them had two forks. The [model](safety-kernel.md) had four validators, where a
majority equals a quorum, and its tests already took about 800 s of processor time on a busy machine.

## The search

| Change | Effect |
|---|---|
| Four to seven validators, by a depth-first assignment of executions with a count of missing votes | Seven is the smallest set with m < q in which two quorums share only one honest validator |
| Keep only maximal executions, and only the calls that have an effect | All tests: 282 s on three threads before, and 430 s of processor time after. `detects_unsynced_seal`: 130 s to 1.6 s. Three optimistic blocks got slower, from 71 s to 84 to 104 s |
| Split a proposal's check from its signature, sign once per state, and pass nullifications only to a proposal that skips a view | Three views: 21 s to 7 s |
| Search the calls on proposals apart from the other votes | Two views with header votes: 16,968 voter states to 568, and 11 s to 0.3 s |

The first three lose nothing: the six tests whose certificate sets the earlier entry counts reach the same numbers. The last assumes that neither group
of calls enables the other. The searches without it test that, and in two views both reach the same 44, 69 and 63 sets.

A wrong guess was that maximal executions would suffice. An attestation has no mark, so the kernel's last attested head multiplies the voter states, and
three views did not finish in 100 s. Treating an attestation as a call without a state was not built, because it hides a bug in exactly that state.

The thresholds of a notarization are not restated. The search offers the kernel every combination of notarize votes, header votes and attestations, and takes the
fewest honest voters and attesters that verify. The full check is an analysis of all paths: at each attestation, every block above the highest notarized
ancestor must have been checked on that path. It therefore fails for valid blocks too, and finds "a header vote justifies an attestation" in two views, where
an invalid block needs three.

## State counts

One thread, test build, busy machine. All have header votes. No run found a violation.

| Validators | Calls | Bounds | Certificate sets | Voter states | Kernel calls | Time | In CI |
|---|---|---|---|---|---|---|---|
| 5 | together | 2 views | 44 | 16,968 | 3.5 M | 8 s | yes |
| 5 | together | 2 views, a seal and the next epoch | 69 | 334,530 | 93 M | 135 s, 1.7 GB | |
| 5 | together | 2 views and a set change | 63 | 46,686 | 15 M | 24 s | |
| 5 | together | 3 views in one term, one branch, no handover | 534 | 50,128 | 23 M | 89 s | |
| 4 to 7 | apart | 2 views, a seal and the next epoch | 69 | 3,492 | 0.4 M | 1 s each | yes |
| 5, 7 | apart | 2 views and a key rotation | 63 | 1,224 | 0.3 M | 0.5 s each | yes |
| 5 | apart | 3 views, terms of 2 | 424 | 4,233 | 4.4 M | 6 s | yes |
| 7 | apart | 3 views in one term | 393 | 3,420 | 4.0 M | 7 s | yes |
| 5 | apart | A seal, its child and a further view, one branch | 1,499 | 10,648 | 6.7 M | 20 s | yes |
| 5 | apart | One optimistic block, a rejoin, 2 views | 600 | 6,082 | 1.4 M | 3 s | yes |
| 5 | apart | The same with 3 views | 5,532 | 26,963 | 42 M | 104 s | |
| 7 | apart | 3 views and a set change | 701 | 10,202 | 18 M | 29 s | |
| 7 | apart | A second abort, one block, 2 views | 1,184 | 9,746 | 2.5 M | 9 s | |
| 7 | apart | 4 views, terms of 2 | 4,296 | 20,613 | 110 M | 293 s | |

All tests in CI take 390 s of processor time, and the longest 118 s. Not modeled: liveness, the rejoin in BFT mode, reconstruction, the syncs, and a signature long after its check.

## Mutants

All 21 mutants of the new rules are caught: ten by the model, and the others by tests of the kernel, the builder and the core. The simulator's new invariants
also catch an attestation before its sync and a majority that is one too small, within 20 seeds.

Five mutants of open views and successors went with their mechanisms. Two earlier ones survived the new core. A leader that dropped its own late proposal at a restart
caused no timeout, so that mutant is deleted. A schedule that ignores flags is hidden by the voters' own check, which the mutant now removes instead.

Of the other 114 mutants of the core and the kernel, two survived their named tests. An answer without ancestors now costs a download instead of a stall, so that test counts the fetched
blocks. A reconstruction's mark that omits pipelined votes is caught by a test of the kernel.

## Review

It found no fork, in the rules or in the code.

| Finding | Outcome |
|---|---|
| A header vote and a notarize vote for one head were evidence. After a reconstruction an honest validator can sign both | They conflict only for different heads |
| A restart trusts the logged blocks, so a block that is logged for a header vote would skip its verification | Only built blocks are logged (C4) |
| Evidence with a header vote in a block of protocol 5 would stop replicas of release 0.5.0 | The builder skips it |
| A faulty peer could make a set of protocol 5 log records that release 0.5.0 cannot decode | The core drops those messages |
| A logged attestation with a signer out of range panicked at the start. The fuzzer found it | The record is refused |
| The Python SDK and both checkers could not decode the new evidence | They can, and two test vectors cover it |
| A faulty recovery leader can omit the mark of a failed slot leader, or mark an honest one. A slot and its recovery leader stay paired for the epoch, so two colluders can cost a deadline every three terms | Only the failed slot's leader can be marked. The omission is open, and stated in C8 |
| With f validators down and one shedding (C7), a due set change never committed, because a seal needs q builds | Nobody sheds while one is due |
| The count of failed terms is local history, so validators can name different leaders for several terms. With exactly a quorum, seed 200,063 of four validators missed the 5 s bound: 1 of 1,500 | Only voting peers now count as the remaining quorum (C10), which passes those seeds. [The disagreement is open](agreed-leaders.md#open) |
| A linearizable read still needs q validators that store the head, so it is as slow as the slowest of them | Open |

The safety simulator passed 9,400 seeds with the new invariants: 1,800 with set changes, 1,500 with five validators and 700 with six. 65% of the general ones cast a header vote.
Another 574 seeds passed with shedding forced on in a third of the validators for 30 s. The target `consensus` passed 2,500 mutated programs, `vote_log_records` 60,000 and `message` a million, without coverage guidance.
