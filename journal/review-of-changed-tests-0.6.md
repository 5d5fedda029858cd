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
