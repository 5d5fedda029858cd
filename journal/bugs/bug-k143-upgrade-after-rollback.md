# K143: an upgrade after a rollback lost the vote log

**Found by.** The model-made operations test.

**Symptom.** Two validators that had gone back to 0.1.0 declared their logs lost at the upgrade, and nothing committed.

**Cause.** The `restore` of 0.1.0 leaves `vote-log-version` in place, which prevented a second conversion.

**Fix.** A ledger of version 1 shows that 0.1.0 ran last, so the start removes that file first. An editor gains nothing,
because it could delete the file anyway.

**Test.** `released_vote_log_is_converted_again_after_a_rollback`, which failed before the fix.

**Cost.** An old copy of both `ledger/` and `vote-log/` of 0.1.0 is now opened like any other old snapshot.
