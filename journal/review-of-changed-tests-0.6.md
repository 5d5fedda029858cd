# Review of the tests that changed after release 0.5.0

Model-made reviews, by models that wrote none of the changes. "Decided" means that the test follows a decided change of behavior, and is otherwise as strict.

## The Python SDK, the system tests, storage and streams: a57658c5 to 9dc3cf9a

By reading. Tests that only gained lines were read as successors. Not read: the consensus, kernel, model and simulator tests, and `fixtures/generate`.

| Test | Verdict | Reason |
|---|---|---|
| Creations that gained `may_create` or version 0, in all three languages | Decided | Faults, counts and assertions are unchanged. The remaining updates without either follow a creation, are never sent, or test the new rule |
| The appends in `pipelines.rs`, `mixed_pipelines.rs`, `pipeline_programs.rs` and `test_file_model.py` | Decided, **with less coverage of the default** | Every append there has `may_create`, so no random program pipelines an append without it |
| The stream model in the ledger's `streams.rs`, and the black-box check's | Stricter | Both predict the new rejection. The first draws the flag, and the second follows each position's protocol |
| `test_an_update_does_not_start_a_cancelled_call`, and the expected failures of K1018, K1039 and K1040 | Decided | A call that was made may commit. `test_call_start.py` asserts that it starts at its call, and commits once |
| K1019's test | As strict | It is a plain test, for three methods and outcomes. It yields to the event loop once before the check, with the collector still off |
| K1041's test | Stricter | It must pass, with the same outcomes. Its race no longer exists, so the callback that it gained only prevents a hang |
| `test_another_plaintext_under_a_rejected_id_is_a_conflict`, K680's test, those of `content_tag.rs`, and the black-box check of the tag | Decided | The successor requires the rejection, its note, and a conflict for another length. It lacks the retry after a recipient's new key and a gateway's restart |
| **K1033's and K820's tests** | **They no longer test those bugs** | Both are bugs of release 0.4.0, and the tests now run 0.5.0, where they pass. As tests of 0.5.0 they are as strict. The README now marks K1033 as untested |
| `protocol_4_devnet` | As strict | A frozen ledger of 0.4.0 replaces that binary, so its tests are no longer skipped without one |
| `test_released_upgrade.py` | As strict for 0.5.0 | It adds the gateway, earlier files and an activation with f validators down. No test stages from the binary of 0.4.0 any more, or reassigns a stream without a record under it |
| The black-box check's cases for protocol 4 | Decided | It starts from 0.5.0, so a reassignment receipt is always required |
| `test_a_linked_key_stays_off_the_data_volume`, `test_a_rotation_keeps_another_users_key_without_a_ledger_id` | Decided | A start binds no key directory. The first ignores only counter files, and the second now asserts the absence of `ledger-id` |
| K1011's and K551's tests | Stricter | Both must pass. K551's ends once a look-up thread has read the index, and fails if none does |
| `store.rs`, `protocols.rs`, `seals.rs`, `compatibility.rs`, `migration.rs` | Stricter | The digest of 0.5.0's segments is kept for protocol 5, and each earlier case remains |
| `member_ids.rs`, `file_faults.rs`, the console's tests, the helpers of the gateway, PostgreSQL and the API cluster | As strict | New names, threads and arguments, with the same conditions |
| The conflict of votes in both checkers | Decided | A header vote conflicts with a header or notarize vote for another head, and a new test has a legal pair |

## The consensus core, the kernel, the model and both simulators: a57658c5 to 0669a08b

By reading every changed test, and each unchanged one that names a notarize vote or a branch counter. Each doubt was then run with the earlier fault or a stricter assertion.
Not reviewed: the model's search, and the load simulator's machines. The mutants were read, and not run.

| Test | Verdict | Reason |
|---|---|---|
| **`ten_adjacent_leaders_with_late_empty_proposals…`** | **Weaker, and the system fails the earlier fault** | Its ten were adjacent in the slots' order, but recovery leaders follow a failure. `consecutive_leaders.rs` takes the leaders from a run in which every term fails. See the table below |
| **The selector `next_leaders`, in workloads and strategies** | **Weaker** | At this commit `predict_leaders` named one of the three recovery leaders, so the other two were faulty only by chance |
| **`view_that_a_needed_validator_gave_up…`** | **Its fault had moved** | The crash came 1 s earlier, so it was already known. At the earlier time the view misses the limit of 300 ms, and ends within 600 ms, when the crash is noticed. No document promises 300 ms. Both cases are now tests |
| Each unchanged test that asserts "no notarize vote" through `find_last_vote` | Had become weaker, now as strict | It missed header votes, so a header vote for a forged, empty or unjustified proposal passed. The helper now includes them, and all pass |
| `proposal_of_a_validator_that_does_not_lead_gets_no_vote` | Now stricter | It asserted only that the block does not commit, and now that it gets no vote |
| `restart_under_load` | Decided in BFT mode, now as strict in optimistic mode | A planned stop of a leader costs one nullification, with the same limit on latency. The allowance had also applied to optimistic mode, which needs none |
| `stalled_validator_costs_one_nullification_and_no_timeout` | Decided | One nullification replaces none. It stops each of the four validators, and adds that no timeout occurs |
| `conflicting_stop_announcements_cost_one_term`, the false stop of a sequencer, `returning_validators.rs` | As strict | The same limits, for a heartbeat without a successor |
| `sequencer_gains_no_time_by_an_abort`, `leader_keeps_its_term…` | Stricter | The same 1,400 ms now end with a vote for the handover, not with a nullify vote. The second forbids every timeout |
| `handover_after_the_stall_of_a_voter…`, `next_leader_keeps_its_term…`, `equivocation_in_a_last_view…` | As strict | They lose only the counter of H4 and the early proposal |
| `restart_after_a_proposal_in_a_late_view…`, `copied_proposal.rs`, `control_traffic.rs`, `assert_handover_outcome`, `nullification_does_not_cover…` | As strict | The victim follows the new leader |
| `premature_timeouts_do_not_extend…` | As strict | Seven terms replace four to reach the same count of premature timeouts, with the same 3 s |
| `block_that_extends_a_seal…`, `stop_after_seal_proposal`, `view_after_a_term_that_all_but_one…` | As strict | The added filters only reach the same state |
| `batch_above_the_window_commits…` | Decided | The omission rule is deleted. The batch must still commit while only first views get proposals, now on a narrow link |
| The load tests of lost draws and starved voters | Stricter | No seed is excused for its draws. The seeds that were chosen for a draw are now arbitrary, also in the signature flood |
| The strategies | As strict | Each move on `first_vote` also has `attestation`, and header votes count as `first_vote` |
| The simulator's invariants | Stricter | A header vote and a notarize vote of one view conflict, an attestation needs durable data, and a finalize vote needs a majority's attestations. A header vote for a head that nobody has built has no check of its init order |
| The kernel's and the model's tests | As strict | Every earlier bound and mutation remains |
| The mutants | As strict | The five deleted ones mutate deleted code. That of the empty proposal's head now names the model |

The time to the next commit, with ten faulty validators of 31 on fast links, by the number of consecutive terms that they lead. Four seeds differ by under 60 ms.

| Terms | 1 | 3 | 4 | 6 | 10 |
|---|---|---|---|---|---|
| Empty proposals, 350 ms late | 0.67 s | 1.67 s | 2.16 s | 3.17 s | **5.17 s** |
| Heartbeats, and no proposal | 1.05 s | 2.06 s | 2.57 s | 3.59 s | **5.63 s** |
| Crashed | 0.55 s | 0.58 s | 0.59 s | 0.62 s | 0.66 s |

Release 0.5.0 met the 5 s with ten adjacent leaders, because a draw followed the first failure. That case is now an expected failure of K5.

## The same, after shedding and the recovery leaders of an abort

| Test | Verdict | Reason |
|---|---|---|
| **`quorum_that_needs_late_votes_keeps_committing`** | **It no longer tests the backoff** | Each vote is now 1.2 s late, which is harsher. Its time had grown from 19.2 to 30 s, and is restored. The earlier bursts are a second test. Neither counts a premature timeout: in 90 s there are 69 timeouts, no backoff, and a commit only every 4 to 6 s. That is K650, with one validator down and one late of four |
| `failing_views.rs` | Had become weaker, now stricter | It ignored the first 100 terms. The count does not ramp: over 500 terms it stays below 140, and with failing handovers it has peaks of up to 190 about once in 75 terms. Which items those are is unknown. The test now limits the first 200 terms to 200 items, and the growth to 20 in 200 more |
| `stop_of_a_voter_or_the_sequencer_blames_nobody` | Had become weaker, now stricter | It avoided the handover's leader. It now stops each of the four, with the same limit on latency. Only that leader's stop may end a term |
| Filters on `Notarize` or on any vote | Had become weaker, now as strict | `has_kind` matched header votes and mixed notarizations, but attestations passed. `Packet::get_vote` now includes them, and two filters that named the kind or the message are widened. All pass |
| `scenario/faults.rs` | As strict | A crash at a notarize vote also occurs at a header vote. None is aimed at an attestation |
| `missing_chain_of_blocks_is_fetched_in_one_round_trip` | Stricter | A download no longer satisfies it |
| The six expected failures in `load/slow_machines.rs` | Unchanged, **but CI ignores them** | They need minutes and 4 GB |
| Conflicting votes in both Python checkers | As strict | They follow T2, and a header and a notarize vote for one head remain legal |

### Header votes on real processes

The black-box check ran with seven validators, 15 ms links, streams, encrypted retries and imports. Slow validators ran for a quarter of the time, mostly on a link of half the load.

| Core | Faults | Header votes | Result |
|---|---|---|---|
| Before shedding | `slow_quorum`, `attester_disks` | 455 | Pass. The longest pause is 1.6 s |
| Before shedding | `attester_disks_kill_all`, `slow_quorum_rotation` | 561 | Every answer is right. **With two down and one slow, commits pause for 8.7 s** whenever the slow one is 128 blocks behind |
| With shedding | `slow_quorum`, `attester_disks`, `slow_quorum_rotation` | 969 | Pass, 2.1 s |
| With shedding | A restart of the slow validator, `slow_quorum_rotation`, `attester_disks_kill_all` | 797 | Pass, 2.7 s |
| With shedding | 70 s of overlapping process, network, disk, governance and `slow` faults | Not counted | Pass, 2.5 s |

These loads are below the 4.25 MB/s at which shedding starts. So they test the lead of 512 blocks, and not the shedding itself.
