# K218: a backup without its certificates restored to a degraded ledger

**Found by.** The model-made operations test.

**Symptom.** With all but the last certificates of a backup zeroed, `restore` held the whole ledger in memory. The restored validator
never fetched them, so each of its checks was quadratic in the gap.

**Cause.** A copy buffered all blocks up to the next certificate, and left no missing record for the checks to find.

**Fix.** Once 64 due certificates are absent, the copy writes the blocks as it reads them, and recovery verifies and indexes them. It
leaves a missing record per interval, which the validator reports and fetches. `backup` and `audit verify` still pass, because the
last certificate proves every block, and a refusal would make the only copy of an intact history useless.

**Test.** `certificates_that_the_source_of_a_copy_has_lost_are_fetched`.

**Cost.** Such blocks are read twice. A shorter gap stays unfilled.
