# L1: a file that 0.3.0 imported was recorded twice

**Found by** a model-made test of release 0.4.0.

**Symptom.** The rerun was refused without `--import-id`. With one, as the error advises, each row without an id was recorded again.

**Cause.** 0.4.0 derives other ids than 0.3.0, and looked up none of the earlier ones.

**Fix.** Before a new import opens, `EarlierImport` derives the earlier ids, also for other line ends, and the file is refused if the ledger may
hold its rows. The error names each record's id. A file that only shares rows with another file of 0.3.0 is accepted, because their tags differ. Most rows of 0.2.0 have a plain
`after`, like the untagged ones of 0.1.0, so a file that shares one of those is refused too.

**Not chosen.** Counting the rows as recorded: an identical file may be next month's payments, which is the guess that import ids removed.
Refusing every match: a recurring payment would need a `request_id` for good.

**Limits.** An edited copy of an interrupted old import is another set of rows, as under another import id. Encrypted rows are not looked up, because
their earlier id is a public hash of the plaintext.

**Still open.** If every recorded row mixed several kinds of line end within its payload, a converted copy has lost the bytes that give their ids. The attempt of
[K36](bug-k36-line-ends.md), to enumerate such forms, failed; its match by text needs the call `FindRows`, which 0.4.0 removed.
`test_a_converted_copy_of_an_earlier_row_with_mixed_line_ends_is_refused` in `system_tests/test_import_reruns.py` is the expected failure.

**Failed attempts.** The record still has those bytes, so the command searched the timelines of the trades with multi-line rows. Every import pays for that, because a converted copy looks like any other file. Both versions are undone.

| Search | Result |
|---|---|
| The first page of the first 8 trades (beb73429) | It missed a reordered copy, and a trade that already had a page of records. It caused [K1007](bug-k1007-slow-link-blocks-first-import.md) |
| Every page of every trade (e393e4c5) | It missed nothing, but downloads those trades' whole history in each import, so K1007 stayed. A file of 10,000 new trades took 8.4 to 8.6 s instead of 0.5 to 0.6 s on one machine (debug against release build) |

**Examined by reading, and not built:** the same search, or a refusal of every row with several line ends, only on ledgers with blocks of a release before 0.4.0. Later validators refuse those releases' commands, so that condition is sound.

- A client cannot evaluate it. The registry has protocol 4 for every release up to 0.4.0. Only a block's `inputs_digest` tells them apart, and a client knows the inputs only of a set change, which is alone in its block.
- That shows whether protocol 5 founded a ledger, and bounds the search by the first set change of protocol 4. But the search would then run on every ledger that exists before this release, for good.
- There it costs what the second attempt did: f + 1 signed responses for each trade, and the trade's earlier history. K1007's import would take over 32 s instead of 0.3 s.
- The refusal would end `--import-id` for all multi-line messages on those ledgers, which the manual of 0.4.0 allows.

The changelog of 0.4.0 says never to run such a file again, so we do not charge every import for it. A fix without that cost needs validators that match the text, in a new call.

**Test.** Interrupted imports of the real releases 0.1.0 to 0.3.0 were refused after an upgrade. `a_file_of_release_0_3_0_is_told_from_one_that_shares_its_rows`
has that release's ids and tags. Also `test_rows_that_release_0_3_0_imported_are_not_recorded_again` and `test_a_converted_copy_of_an_interrupted_earlier_import_is_refused` in
`system_tests/test_row_results.py`, which fail without the fix.

**Cost.** The first run of an import reads its file once more, and looks up each row without an id (four ids for a row with line ends). Unmeasured.
