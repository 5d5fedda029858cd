# Mutation test of the protocol rules

## Problem

Passing seeds do not show that the tests can fail. The simulator's author had planted 19 bugs by hand
(`simulator.md`). This is a repeatable test, model-made independently of the system and its tests.

## Options

| Option | Verdict |
|---|---|
| Switches in the product code | Rejected: one build serves all, but every release would contain the bugs. |
| Generated mutants of every expression | Not tried: a survivor costs 63 to 165 s of tests on 2 threads, too much for thousands. |
| A table of text replacements, applied to a copy | Chosen. With the catching test named, most cost 2 to 10 s. The texts go stale: one refactoring broke three within 20 minutes, so CI checks them. |

## Results

| Round | Tests of | Mutants | Survived |
|---|---|---|---|
| 1: across all rules | `3aa78f5` | 41 | 17 |
| The bug that `81a145d` fixed | `b41aa47` | 1 | 0 |
| 2: only checks that seemed untested, after round 1's new tests | `9f0f49e` | 9 | 9 |
| All, with 27 new tests | `67ee792` | 51 | 0 |

The mutants were chosen by reading the code for weak coverage, so these rates do not estimate the whole.
No new test found a bug in the unmodified code.

| Rule | Mutant | First caught by | Now caught in |
|---|---|---|---|
| O3 | `quorum_one_too_small` | formats | `formats::certificate` |
| O3 | `all_but_one_accept_votes_commit` | formats | `formats::certificate` |
| B4 | `notarize_votes_commit` | formats | `formats::certificate` |
| B4 | `repeated_signer_counts` | formats | `formats::certificate` |
| R2 | `deduplication_ignores_ancestors` | ledger | `ledger::builder` |
| R1 | `validator_records_any_entry_kind` | ledger | `ledger::builder` |
| D1 | `vote_log_skips_fsync` | ledger | `ledger::vote_log` |
| D1 | `corrupt_log_is_truncated` | ledger | `ledger::vote_log` |
| R5 | `future_timestamp_accepted` | scripted | `scripted::handover` |
| R5 | `bft_skips_clock_check` | scripted | `scripted::invalid_blocks` |
| R5 | `timestamp_below_parent_accepted` | **survived** | `scripted::invalid_blocks` |
| L2 | `tip_extends_other_fork` | **survived** | `scripted::invalid_blocks` |
| L4 | `f_statements_validate_batch` | campaign | `scripted::invalid_blocks` |
| L4 | `unverified_batch_gets_vote` | **survived** | `scripted::invalid_blocks` |
| O2 | `validator_leaves_accepted_chain` | scripted | `scripted::handover` |
| O2 | `accept_window_one_too_large` | scripted | `scripted::handover` |
| O1 | `any_validator_sequences` | **survived** | `scripted::invalid_blocks` |
| O3 | `certificate_not_verified` | **survived** | `scripted::forgeries` |
| O3 | `vote_signatures_not_verified` | **survived** | `scripted::forgeries` |
| A2 | `abort_certificate_not_verified` | **survived** | `scripted::forgeries` |
| A3 | `history_omits_prepare` | scripted | `scripted::handover` |
| A3 | `history_links_not_checked` | scripted | `scripted::handover` |
| A3 | `history_certificates_not_verified` | **survived** | `scripted::forgeries` |
| H1 | `handover_names_too_few_histories` | **survived** | `scripted::invalid_blocks` |
| H1 | `handover_repeats_a_history` | **survived** | `scripted::invalid_blocks` |
| H2 | `init_threshold_one_too_large` | scripted | `scripted::handover` |
| H2 | `init_threshold_one_too_small` | campaign | `campaign` |
| B1 | `skipped_view_needs_no_nullification` | scripted | `scripted::bft` |
| B2 | `finalize_after_nullify` | scripted | `scripted::bft` |
| B2 | `view_certificate_not_logged` | scripted | `scripted::bft` |
| B3 | `nullify_after_finalize` | **survived** | `vote_guard` |
| B8 | `block_follows_seal` | **survived** | `scripted::invalid_blocks` |
| S3 | `seal_needs_no_ready` | scripted | `scripted::switching::matches` |
| S3 | `seal_accepts_old_match` | **survived** | `scripted::switching::matches` |
| D1 | `vote_sent_before_fsync` | scripted | `scripted::recovery` |
| D1 | `vote_resent_before_fsync` | campaign | `campaign` |
| D3 | `start_waits_for_one_answer_too_few` | **survived** | `scripted::startup` |
| D3 | `answer_nonce_not_checked` | **survived** | `scripted::startup` |
| D4 | `forged_vote_proves_state_loss` | **survived** | `scripted::startup` |
| D4 | `rejoin_raises_no_mark` | campaign | `scripted::startup` |
| D4 | `earlier_rejoin_suffices` | **survived** | `scripted::startup` |
| D1 | `own_late_vote_is_dropped` | scripted | `scripted::bft` |
| O1 | `sequencer_signature_not_verified` | **survived** | `scripted::invalid_blocks` |
| O2 | `sequencer_adds_system_entry` | **survived** | `scripted::invalid_blocks` |
| O2 | `accepted_block_of_other_epoch` | **survived** | `scripted::invalid_blocks` |
| A3 | `history_signature_not_verified` | **survived** | `scripted::forgeries` |
| H1 | `handover_abort_not_verified` | **survived** | `scripted::invalid_blocks` |
| B1 | `proposer_signature_not_verified` | **survived** | `scripted::invalid_blocks` |
| B1 | `empty_proposal_names_any_head` | **survived** | `scripted::invalid_blocks` |
| R1 | `system_entry_signature_not_verified` | **survived** | `scripted::invalid_blocks` |
| D5 | `peer_head_not_verified` | **survived** | `scripted::forgeries` |

## What we learned

- **No test forged a validator's signature on a vote, proposal or certificate in the core.** The Byzantine
  behaviors wrap an honest core and sign correctly. A core that verified no peer certificate at all passed
  300 seeds and every script.
- 25 of the 26 survivors remove or weaken a check on what peers send. Bugs in an honest validator's own
  votes and storage were caught, because the invariants see those in every run.
- The other, `nullify_after_finalize`, seems unreachable in a cluster: the notarization that justifies a
  finalize vote also ends the view. The guard is a second defense, so it has a test on a single core.
- We expected `InvalidBatches` to catch `unverified_batch_gets_vote`. It did not in 300 seeds. The script
  delivers the proposal before the batch, so that the build starts before any verification ends.
- Two mutants that only random seeds caught, and two that a script about something else caught, now have
  their own script.
- Our first script for H1 failed on the correct core, in its valid control case: its probe request gave the
  sequencer a block, and so another history. It now waits for the histories first.

## Still open

- Round 2 suggests that more validity checks have no test. Not mutated until the third round: the VRF check of B6, the quota and
  incarnation checks of L1 and L5, S3's Match after a Rejoin, the comparison of a built header, A1 and D6.
  A behavior that corrupts one field of each message and signs it again would reach such checks in random runs.
- `init_threshold_one_too_small` and `vote_resent_before_fsync` depend on the 300 fixed seeds, whose runs
  change with the core. CI runs no mutant, so it would not notice if they began to survive.

## Third round

25 more mutants cover terms and pipelining, ledger time, fetching, and the checks listed above as not mutated.
Each came with a new script, so this round does not measure the earlier tests. Three of the 30 that we ran survived:

| Mutant | Why | Change |
|---|---|---|
| `own_late_vote_is_dropped`, an old one | The vote window grew from 8 to 48 views, beyond the script's 12 | 60 views |
| `seal_ignores_a_later_partition` | Validators that hear one another withdraw their Ready anyway | The script loses those messages |
| `block_answer_omits_ancestors` | Catch-up delivered the blocks | The script withholds heads |

A 26th, `own_late_proposal_is_dropped`, survived because the view's timeout also ends the halt. Its script now requires
that the view succeeds.

The first shows that a constant can silently disarm a script, and CI runs no mutant.
