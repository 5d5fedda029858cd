# K287: a new member that started from a backup halted the ledger

**Found by.** The model-made test of operations.

**Symptom.** A member that was created with `restore` reported a lost vote log at its seal. Its Rejoin needed a quorum that already
counted it. With f others down, or two such members in one seal, nothing committed.

**Cause.** `restore` creates no vote log, because it cannot know whether the key has voted. A candidate recorded its Match without one.

**Fix.** A candidate makes a linearizable read before its Match. If no set up to that head has its key, the key has never voted, so
the candidate replaces a missing, damaged or foreign log with an empty one. If that fails, it records no Match. The log identity (D3) still
detects a second directory with the same key.

**Test.** `test_a_new_member_that_starts_from_a_backup_votes_at_its_seal`.

**Cost.** None known. A log that is lost between the Match and the seal is still one of the f faults.
