# K218: a backup without its certificates restored to a degraded ledger

**Found by.** The model-made operations test.

**Symptom.** With all but the last certificates of a backup zeroed, `restore` held the whole ledger in memory. The restored validator
never fetched them, so each of its checks was quadratic in the gap.

**Cause.** A copy buffered all blocks up to the next certificate, and left no missing record for the checks to find.

**Fix.** Once 64 due certificates are absent, the copy writes the blocks as it reads them, and recovery verifies and indexes them. It
leaves a missing record per interval, which the validator reports and fetches.

The offline scan now notes gaps. It has no storage key, so a gap is a synced record that is neither a valid certificate nor has the form
of an erased one, a file that ends before the last sync, or 64 absent due certificates. Only the last applies to a ledger of 0.1.0, which
did not mark torn records. `audit verify` fails for a gap. `backup` refills it from its source and verifies again, and fails if the source
lacks them too. `restore` and the offline reads still accept it: a refusal would make the only copy of an intact history useless.

Random edits then showed a false gap: a validator whose last certificate was removed committed that block again, and stored no sparse
certificate until its next sync. It now syncs as soon as its head passes the retained bytes.

**Test.** `certificates_that_the_source_of_a_copy_has_lost_are_fetched`, `tests/ledger/certificate_gaps.rs`, and
`lost_certificates_of_a_backup_are_reported_and_refilled`, which failed with the earlier program.

**Cost.** Such blocks are read twice. A new copy leaves a shorter gap of its source unfilled.
