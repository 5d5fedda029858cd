# Review of the tests that changed after release 0.4.0

Model-made reviews, by models that wrote none of the changes. They compare each test, checker and mutant file that lost lines with its earlier version.
They are based on reading: no test was run. Files that only gained lines were read only as successors. "Decided" means that the test follows a decided change of behavior.

The last section lists what no review has read.

## From ab29cae3 to 04a15eb0, and f19e81fb

| Test | Verdict | Reason |
|---|---|---|
| `no_batch_is_fetched_before_or_between_the_downloads_of_a_start` | **An expected failure, which 0.4.0 passed** | It forbids fetches for 30 s on any link, with blocks 0.9 s late. Its successor `queued_batches_after_a_download_are_neither_fetched_nor_downloaded` forbids fetches and downloads for 11 s, on a link with a queue, with blocks 0.7 s late, which is below the new timeout of 0.8 s. That is looser, so the old test is restored unchanged. Its first fetch now comes after 2 s, because the fix of [L11](bugs/bug-l11-returning-validators-stay-behind.md) deleted the pause. The system test of the slow link is unchanged |
| `catch_up/tests/pipelining.rs` | As strict | Two expected failures are plain tests, and wait 120 s instead of 2 s. Without the fix, one would wait for a chunk's timeout of 256 s, and the other for an import that never ends. f19e81fb forces the order of the second, and adds an assertion |
| `rotation_8_and_10_s_after_a_delay_rise_stays_within_nine_link_delays` | Stricter | It is split into three with the same body and limit, so all four cases run, and those at 10 s must pass |
| `signature_flood_does_not_starve_admission` | As strict | Its settings moved into a helper |
| `test_faulty_server.py`, `faulty_server.py` | Stricter | Only evidence that flags counts, within 30 s instead of 120 s. The clock omits the time in which the test does not run. A repeated read that gets no lie no longer ends its case |
| Its case `evidence list` | **A lighter workload, after a failure** | It runs alone, and no longer beside the other cases. Its timeout, faulty servers and assertions are unchanged. That the test's own proxies caused the failure is inferred |
| `test_validators_use_and_return_to_the_volume_to_which_a_directory_was_moved` | **One case is an expected failure** | The test is newer than ab29cae3. The fix for `ledger/` was undone (K1015, K1031), and that case now has one validator instead of two, and checks no records |
| `interceptor.py`, `drivers/single_call.rs`, `catch_up/tests.rs`, `certificate_gaps.rs`, `old_key_stays_until_the_next_key_is_durable` | As strict | A closed socket, and new fields and arguments with the earlier behavior |
| The tests of K1018, K1019 and K1041 in `test_streams.py` | **Expected failures** | They are newer than ab29cae3, and [their fixes were undone](bugs/bug-k1018-k1019-lazy-calls.md). They check the same outcomes. K1041's waits 10 s instead of 1 s for the order that shows the bug |
| `test_file_model.py` | Stricter | The model also refuses an update behind a recorded update whose base has failed (K1017). Results must still equal it. Its seeds do not reach that rule |
| `test_row_results.py`, `tampering/key_replacement.rs` | As strict | Code moved into helpers |
| `test_a_linked_key_stays_off_the_data_volume`, `key_check/tests.rs` | As strict | The exact listing includes `ledger-id`, and the search for the live key skips that file. K1011's expected failure is a plain test |
| `power_loss_during_or_after_the_copy_leaves_the_last_vote` | Stricter | A lost log no longer passes |
| `edited_fields.rs`, `edited_records.rs`, `edited_small_files.rs` | Stricter | They edit every certificate and the padding, and fail if a file outside is read. `restore` must accept an invalid `config.toml` (K1025) |
| `donor_whose_rotation_has_not_committed_counts` | Stricter | The expected failure is a plain test with the same fault, and the cluster must resume. The refusal that remains of K992 has no expected failure |
| `promise_check/mode_switches.py` | **Accepts one more block. The old model was wrong** | A Match may name the set change that opened its epoch, which the kernel of 0.4.0 allows too. A new test refuses the block before it (L17) |
| `black_box_check/application_checks.py` | **Exempts more. The old model was wrong** | It ignores the tag of a rejection that was recorded less than 320 s before its expiry, as the client and `formats.md` do. So it reports no wrong answer of K680 for such a rejection, nor a client that sets too short a lifetime |
| `black_box_check`, `install_next_key` | As strict | Every rotation syncs its key file, which the manual now asks of operators. The manual of 0.4.0 did not |
| Mutant `built_header_not_compared` | **A larger defect** | It now also defeats the kernel's comparison of headers, which hid the old mutant. No test fails if only the first comparison is removed |
| Mutants `start_waits_for_one_answer_too_few` and `log_of_a_new_set_has_no_marker` | Stricter | The defects are unchanged, and each names a test that is reported to catch it (K1029) |

## From 305fe7ae to ab29cae3

This reading covered only the parts of test files that lost lines. These changes are not plainly as strict.

| Test | Change |
|---|---|
| K892's expected failure | Its limit rose from 720 to 740 ms after a failure. [Its file](bugs/bug-k892-pacing-after-a-delay-rise.md) traces those 20 ms to the measurement |
| K309's expected failure | The round trip rose from 1.0 to 1.2 s, so that it cannot pass by chance. That is a harder case, but nothing tests 1.0 s |
| `consecutive_lost_draws_cause_no_stall` | It runs 3 seeds. The expected failure listed 102, and ended at its first failure. An ignored test has 100 |
| `small_request_commits_while_the_verification_pool_is_blocked` | Its timeout rose from 0.5 to 60 s. The pool stays blocked throughout |
| `change_set` in `end_to_end/set_changes.rs` | **Slightly looser.** It counts only the connections to the home validator, because a standby is expected. It now fails at any refusal except an overload |
| The tests of the order of separate appends | Replaced by tests of batches, or deleted with [that order](bugs/bug-k971-k981-implicit-order-of-appends.md) |

### Tests inside source files, and the simulators' models

Another model read these, and compared a51189dd with 7e72eb0a. No strategy, workload or invariant of 0.4.0 changed, nor did `crates/model`.

| Test or model | Verdict | Reason |
|---|---|---|
| Downloads in the load simulator (1470fa63) | **An easier model on narrow links** | A download ends after 0.5 s of the link's rate if that is below 8 MiB, as it is under 134 Mbit/s. Its timeout of 2 s doubles after each failure, and a late answer starts no second series. So a validator that is behind causes less traffic. The real driver also imports chunks as they arrive, and adapts its timeout from 2 s upwards. The tests of 0.4.0 keep their limits and seeds, but no run of today's product with the earlier model is recorded. The three in `overload.rs` that use `link_overload` have 100 Mbit/s |
| Syncs in the load simulator | Stricter | An injected fsync delay counts twice per sync, as with the real log and its mark |
| `harness/src/faults/storage.rs` | As strict | A rollback or an erasure also removes the new links to the vote log, and a copy no longer shares a linked log. Both would otherwise undo the fault |
| `content_tag.rs` | Stricter | It allows under 40 matches in 20,000, instead of under 12 in 4,000. It is newer than 0.4.0 |
| `path_meter.rs`, `challenges.rs`, `key_replacement.rs`, `follower.rs`, `budget_waits.rs` | As strict | Only imports, arguments and a call of a deleted function changed |

## From 5660d0e0 to 305fe7ae

The model that read the previous table made this review. It compared each test of 0.4.0 at a51189dd with 7e72eb0a, and each newer test at 305fe7ae with 5660d0e0.
The table also has the files that lost lines since 7e72eb0a and are in no other section.

| Test of 0.4.0 | Verdict | Reason |
|---|---|---|
| `a_server_without_a_lease_serves_only_its_status_set_changes_and_validators` | **Slightly looser at a51189dd** | A follower's second message had to be the error. It now skips any number of empty ranges with any head, within the timeout of 60 s. The race that it avoids needs only one, with the head of the first range |
| K139's expected failure in `test_distant_validator.py` | **A harder case replaces the old one** | At 600 ms it accepted both results, and at 800 ms it must fail. Nothing runs 600 ms, where the bug is open too. The case at 450 ms and the limit are unchanged |
| `grants_relay_quotas_and_answers_follow_the_measured_link` | Another workload. The old test was wrong | It now answers the verifications (K893). Its limits are unchanged, and a new test raises the grant's lower limit from 1,000 to 5,000. It no longer runs with a backlog |
| `test_events_are_filtered_and_resumed_and_have_heartbeats` | Accepts more. The old test was wrong | Up to 19 heartbeats may precede the record, each with an id below its position, and up to 19 may repeat its id. The final assertions are unchanged |
| The lies in `api/tests/timeline.rs` and `streams.rs`, and `test_a_denial_only_under_another_key_becomes_evidence` | As strict | They force the read to reach the liar, by a stopped validator and no hedging, or by resetting the other calls. One read must then yield evidence. This replaces the loop under "Repairs". They say nothing about a lie that arrives after a hedge |
| `client_that_exceeds_the_connection_limit_of_its_key_names_that_cause` | As strict, decided | Idle connections are now replaced (K359), so 32 busy clients cause the same error. A new test has 160 idle clients instead of 128 |
| `test_ordering.py`, `drivers/ordered_calls.rs` | Stricter | The scenarios are unchanged, and the payload of every id is now checked |
| `small_request_does_not_overtake_a_document_of_its_stream` | Stricter | Another stream's request must commit while the pool is blocked |
| `test_confidentiality.py`, `test_proxies.py` | As strict, decided | A recipient without a key gets 503 (K949), and an unknown one still gets 400. The same three documents fill two pages (K902) |
| `equivocation_whose_halves_reach_different_validators_is_flagged` | Stricter | The expected failure is a plain test with the same round and limit |
| `load/known_issues.rs` | See the row of `consecutive_lost_draws_cause_no_stall` above | Its successor keeps seeds 28 and 32, but CI runs none of the other seeds except 35 |
| `tools/mutants.toml` | As strict | `builder_records_unverified_evidence`, `reconstruction_needs_f_donors` and `donor_needs_a_vote` have the same defects in changed code |
| `.ci/run`, `clients/python/check` | As strict | The same suites run, with more of them in parallel |
| `load/coalitions.rs`, `load/overload.rs`, `scripted/terms.rs`, `slow_links.rs`, `slow_validators.rs`, `live_set_changes.rs`, `rules/standby.rs`, `handshake_tests.rs`, `import_tests.rs`, `link_meter/tests.rs`, `trade_index.rs`, `replaced_directories.rs`, `cluster/set_change.rs`, `faulty_api.py`, `test_directory_outages.py` | As strict | The lost lines are imports, comments, visibility, or code that moved into helpers with the same values |

| Test that is newer than 0.4.0 | Verdict | Reason |
|---|---|---|
| `unread_followers_of_a_client_block_none_of_its_calls` | **Shorter** | It calls 50 times in 5 s, instead of 600 times in 60 s. The validator's stall timeout of 60 s ([L14](bugs/bug-l14-unread-followers-block-calls.md)) would allow about 400. Its file records no run of the short form without the fix |
| `pipeline_programs.rs` | **Accepts more errors**, decided | At 305fe7ae an append could get `VersionSource` after 5 s, and more styles could get `Closed`. The first is gone at a51189dd, where `EarlierCallPending` is allowed only if a predecessor was missing at the call's start. `Closed` still needs a cancelled call, but no longer an ordered client. The seeds are unchanged |
| K132's expected failure | Replaced. The old test was wrong | [Its file](bugs/bug-k132-false-absence-of-other-key.md) has the reason. The successor has four cases, of which one is an expected failure |
| `test_a_start_reports_a_deleted_vote_log` | A narrower case | The validator must have voted before its log is deleted |
| `test_a_live_verification_survives_a_set_change` | As strict | It pauses the command at the manifest, instead of at a second opening of the sets |
| `test_waiting_records.py`, `pipelines.rs`, `seals.rs`, `edited_fields.rs`, `test_upgrade.py` | As strict, decided | They follow the limit of waiting records, the rules of pipelines, and the protocol in the format file |
| `waiting_requests.rs`, `control_traffic.rs`, `tampering/key_replacement.rs`, `refused_starts.rs`, `secret_replacement.rs`, `queue_stays_bounded_while_commits_pause`, the test in `log_recovery.rs`, `test_streams.py`, `test_console.py`, `test_encryption_keys.py`, `test_key_rotation.py`, `test_released_upgrade.py`, `test_row_results.py`, and the rest of `test_*_bugs.py` | As strict, or stricter | Expected failures became plain tests with the same limits, and many gained cases or assertions |

## Adapted reproduction scripts

The scripts are model-made, and kept outside this repository. We compared each copy with its original, and read the output of an earlier run where there was one.
No copy was run against a build that has its bug. [An earlier file](adapted-reproductions.md) lists the adaptations to 0.4.0, and [another](black-box-check.md) those of the black-box check.

| Kind | Scripts | Verdict |
|---|---|---|
| The next protocol is 6 | `staged_node_misses_activation_seal`, `missed_activation_never_executes`, `signal_kills_activating_validator` | As strict |
| An observed version sets `version_observed` | `invalid_after_lets_pipeline_pass`, `shared_client_pipeline_builds_on_competitor` | As strict. The output shows the intended error, and pipelines that win and lose |
| The original passes because its successor is refused, so a variant gives it an `after` | `k760_update_applies_to_rival_version`, `generator_batch_starts_late`, `unsent_batch_update_is_no_predecessor` | As strict, and the second is stricter. Their successors get 424, `PredecessorFailedError` and no outcome within 30 s, so none is refused. Only the second would fail on a refusal |
| The same | `k590_outcome_reader_unlinks_pipeline`, `batch_error_unlinks_other_streams` | They accepted any error of the SDK, and so also a refusal. They now fail at one, and are stricter. We saw no run of that form |
| They expect `FormatError` instead of `PredecessorFailedError` | `earlier_failure_is_forgotten`, `repeated_pipeline_passes_failed_append` | **They pass by the refusal** of an `after` that names a document. They still fail if the update is recorded. `pipelines.rs` has tests of their triggers |
| A log line without `is_short` counts as a whole check | `short_check_after_missed_rejoin` | **It cannot fail** since the short check was deleted, except in its setup. `verification_times.rs` requires that each check reads every block |
| The kill is injected at the rename of `validator.key.tmp` | `killed_rotation_leaves_temporary_key`, in two copies | As strict: the final assertion is unchanged, and a missed kill ends in a timeout. One copy keeps the original path too, and so can still show the bug. The other lists the files after the kill |

## From 7e72eb0a to 5660d0e0

No workload and no model changed, and no seed was removed. Four tests are weaker, and the verdicts describe 5660d0e0, before any repair.

| File | Verdict | Reason |
|---|---|---|
| `crates/node/src/api/tests/streams.rs` | **Weaker in one test** | `an_omitted_version_is_returned_and_becomes_evidence` now repeats its read until the client has archived the liar's receipt, so it also passes if the client sometimes drops that receipt; the two deleted tests of guessed predecessors have successors in `pipelines.rs`, and the other changes follow the decided rules of pipelining |
| `crates/cli/tests/end_to_end/compatibility.rs`, `released_vote_log_is_accepted_only_once_...` | **Weaker in one step** | The refusal of another validator's log with no changed file is decided (K802), but the later `reports_lost_log` now sees a deleted log, so no test reaches the failure of `verify_signatures` in `upgrade_log`; the refusal's exit status is not checked either |
| `compatibility.rs`, status 5 | As strict, decided | Only the fixture of 0.4.0 has `certificates/rejection.json`, it must give exactly 5 (L26), and every certificate that was checked before must still give 0; `--accept-prefix` applies only to the new fixture |
| `clients/python/tests/test_streams.py` | **Weaker in one test** | `test_updates_keep_the_order_of_their_calls_in_any_order_of_awaiting` now links its updates with `after`, which orders them even if their calls start in reverse; the other changes are decided and add assertions |
| `crates/node/src/storage/storage_secret/tests.rs` | **One case lost, and listed** | The fixture's first key was in no set and is now a retired key, so the rotation from a key that no set has had is only the expected failure of K928, a regression; the replacement of the secret is decided (L8), and is still interrupted at every step |
| `crates/harness/src/checker/fault_timeline.rs` | Stricter | The stable intervals are computed as before, and the new connected intervals contain them |
| `crates/harness/src/checker/progress.rs` | Stricter | Every stable part of a gap keeps the limit of 5 s (BR4), and the limit of 5 s plus six times the delay applies only to time with over f slow validators, which had none |
| `crates/harness/src/checker/verdict.rs` | As strict | Only comments changed, and `max_commit_gap_s` can only rise |
| `system_tests/test_upgrade.py` | Stricter | No earlier test changed, and the cluster class moved to `upgrade_cluster.py` with the same load and checks, and one more assertion that the process is running |
| `crates/ledger/tests/ledger/tampering/short_check.rs`, now `verification_times.rs` | Stricter, decided | The short check is deleted (L7), so every check must read every block and the first must repair silent damage; the scrub test's byte limit has a constant of three segments in place of a measured term, and it still requires that a later process, and not the first, finds the damage |
| `system_tests/test_integration.py` | As strict, decided | Its helpers moved unchanged, and the only deleted test was the relay's lifted limit of 80 lines |
| `crates/simulator/tests/scripted/evidence/switching_back.rs` | As strict, decided | The counts of re-reads are the earlier sums, and the two deleted tests checked when a short check must become a whole one |
| `system_tests/test_proxies.py` | As strict | Only the helpers changed, with the same timeouts and proxy settings |
| `crates/simulator/src/cluster/faults.rs` | As strict | A reconstruction uses the newest set that the donors know, and must still succeed |
| `crates/ledger/tests/ledger/vote_log.rs`, `vote_log/parity.rs` | As strict, decided | The operation counts rose with the synced mark (L3), and each crash sweep was extended by the same number |
| `system_tests/test_key_rotation.py` | Stricter, decided | A rotation must change the secret (L8), and a skip is removed |
| `system_tests/test_gateway.py` | As strict, decided | An update with no stated predecessor must get 400, and one with `after` must get 424 at two gateways and leave the version unchanged |
| `system_tests/test_diagnosis.py`, `test_name_servers.py`, `test_operations.py`, `test_storage_quota.py` | Stricter | They now fail without root or a namespace, where they were skipped |
| `system_tests/support.py`, `test_torn_vote_log.py` | As strict | An optional executable and a comment |
| `tools/mutants.toml` | Stricter | Three mutants follow changed code with the same defect, one names a test that restarts the validator (L18), three are new, and none is removed |
| `.ci/run` | Stricter | It adds the upgrade from the real 0.4.0, which is skipped with a message if the history lacks that commit; K620's tolerated run remains |
| `crates/cli/tests/bench.rs` | Stricter | It asserts the violations before the goodput, so the tolerated run hides none |
| `tools/ledger_size_benchmark.py` | Same workload, decided | The extension passes `--verify-all=false` and its row says so, so the cost of the new default is not measured here |
| `crates/node/src/api/tests/lying_server.rs` | Stricter | Six kinds of false response are added, and the earlier ones are unchanged |
| `crates/network/tests/transport.rs` | As strict | Only the version in a bulk connection's hello changed |
| `crates/simulator/tests/scripted/slow_links.rs`, `live_set_changes.rs`, `slow_validators.rs`, `crates/consensus/tests/peer_input.rs` | Stricter | The earlier limits and delays are unchanged, and stricter ones are added as expected failures (K263, K892, K69, K893) |
| `crates/simulator/tests/scripted/governance.rs`, `evidence/durability.rs` | Stricter | Only imports changed, and tests are added |
| `clients/python/tests/test_encryption.py` | Stricter | The wait of 10 s after a key's replacement is removed (L27b) |
| `clients/python/tests/test_vectors.py`, `test-vectors/README.md` | As strict, decided | One rejection must give status 5 with both its output and an error, and all other vectors keep their status |
| `clients/python/tests/test_every_call.py`, `crates/client/tests/drivers/single_call.rs` | As strict, decided | Their records state that they are plain, and three calls are added |
| `crates/cli/tests/end_to_end/edited_files.rs`, `migration.rs`, `fixtures/generate` | Stricter | The earlier cases remain, and a planned stop, a rotation of all keys and release 0.4.0 are added |
| `crates/node/src/sync/catch_up/tests.rs`, `tests/frozen_format.rs` | As strict | The blocks are built under protocol 4, and the frozen frames are unchanged |
| `crates/node/src/api/tests/`: `evidence.rs`, `cluster.rs`, `ordering.rs`, `receipts.rs` | As strict | Only imports, signatures and visibility changed, and one test is added |
| `crates/types/tests/formats/`: `stream.rs`, `evidence.rs` | Stricter | Only imports changed, and tests are added |
| `crates/ledger/tests/ledger/`: `damage_findings.rs`, `tampering.rs`, `streams.rs`, `support.rs`; `crates/cli/tests/end_to_end/set_changes.rs` | As strict | Only imports, module names and visibility changed, and one test is added |
| `docs/testing.md` | Not a test | It describes the new fixtures and the marks of expected failures |
| Tests inside source files | As strict | The one removed test of the damage history has moved to `storage/damage_history.rs`, and the scrub's bound is a constant of 24 hours in place of a deleted option |

### The limit of K890

BR4 promises 5 s with at most f faulty validators and a stable network. The checker enforces that as before, also within a longer gap that has a
higher limit. The new limit weakens no promise, but it is no evidence for BR4 either. Its factor of 6 is an estimate and is not measured. With a delay
of 4 s it is 29 s, so only a fault that lasts longer can show a halt such as K69's. The time to resume after a fault is still checked only in stable intervals.

### Repairs

Another model made these. They add assertions to a product that satisfies them, so none was seen to fail.

| Test | Repair |
|---|---|
| `an_omitted_version_is_returned_and_becomes_evidence` | Its loop ends when the server has logged a false response, and that read must then have produced evidence. The server lies only to the auditor, so that a peer's challenge cannot end the loop. It passed 150 of 150 runs on a saturated machine |
| `released_vote_log_is_accepted_only_once_...` | The refusal must have status 1. A further start, with the validator's own files and another's released log, must report "has a wrong signature" and "the vote log is lost" |
| `test_updates_keep_the_order_of_their_calls_in_any_order_of_awaiting` | An expected version now needs a statement, so its earlier form is invalid. The new `test_appends_keep_the_order_of_their_calls_in_any_order_of_awaiting` has no `after`, and requires the order of the calls |
| The case lost to K928 | [The bug is fixed](bugs/bug-k928-second-key-of-a-joining-machine.md), and its expected failure is a plain test |

## What no review has read

- Changes after a51189dd.
- Added tests and added lines, except those beside a lost line and those of the simulators' models. An added line can weaken a test too.
- The hooks for fault injection in the product's sources, such as those in `crates/ledger/src/file_system`.
- Test code in a source file outside its trailing `#[cfg(test)]` module. From 5660d0e0 to ab29cae3 that was only searched for removed assertions and test attributes.
- The rest of the black-box check's conversion into a package. Only the changes that [its file](black-box-check.md) lists were compared with the earlier checker.
