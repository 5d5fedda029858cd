# Review of the tests that changed after release 0.4.0

A model-made review of 7e72eb0a..5660d0e0, by a reviewer that wrote none of the changes. It compares each test, checker and mutant file that lost
lines with its earlier version. It is based on reading: no test was run. Files that only gained lines were read only as successors.
No workload and no model changed, and no seed was removed.

"Decided" means that the test follows a decided change of behavior. Four tests are weaker, and the verdicts describe 5660d0e0, before any repair.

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

## The limit of K890

BR4 promises 5 s with at most f faulty validators and a stable network. The checker enforces that as before, also within a longer gap that has a
higher limit. The new limit weakens no promise, but it is no evidence for BR4 either. Its factor of 6 is an estimate and is not measured. With a delay
of 4 s it is 29 s, so only a fault that lasts longer can show a halt such as K69's. The time to resume after a fault is still checked only in stable intervals.

## Repairs

Another model made these. They add assertions to a product that satisfies them, so none was seen to fail.

| Test | Repair |
|---|---|
| `an_omitted_version_is_returned_and_becomes_evidence` | Its loop ends when the server has logged a false response, and that read must then have produced evidence. The server lies only to the auditor, so that a peer's challenge cannot end the loop. It passed 150 of 150 runs on a saturated machine |
| `released_vote_log_is_accepted_only_once_...` | The refusal must have status 1. A further start, with the validator's own files and another's released log, must report "has a wrong signature" and "the vote log is lost" |
| `test_updates_keep_the_order_of_their_calls_in_any_order_of_awaiting` | An expected version now needs a statement, so its earlier form is invalid. The new `test_appends_keep_the_order_of_their_calls_in_any_order_of_awaiting` has no `after`, and requires the order of the calls |
| The case lost to K928 | [The bug is fixed](bugs/bug-k928-second-key-of-a-joining-machine.md), and its expected failure is a plain test |
