# K842: a search by request id hides a rejection behind another member's record

**Found by** a model-made test of release 0.4.0.

**Symptom.** Two members use one request id, and one is rejected. The console and an auditor's `get` show only the record.

**Cause.** `sort_records` in `crates/client/src/members.rs` drops rejections.

**Fix.** `Client::search_request_entries` returns records and rejections. The console lists them all, and an auditor's `get` names all positions.
`find_request` and `search_request_id` still return only records, because their callers take each result for one.

**Test.** `test_an_auditor_finds_the_record_and_the_rejection_of_one_id` in `system_tests/test_rejections.py`. It fails without the fix.
`test_a_request_search_lists_a_record_and_a_rejection` in `system_tests/test_console.py` covers the console in Chromium.
