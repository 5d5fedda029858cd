# K209: a mounted key and a lost ledger discarded the vote log

**Found by.** The model-made operations test.

**Symptom.** After a rotation with a mounted `validator.key`, a start without `ledger/` used the retired key, and took its
intact vote log for lost. With one of four peers down, nothing committed.

**Cause.** Only the ledger's validator sets decided between the two keys.

**Fix.** The newest set that has either key decides, and the vote log's copy of the sets counts too.

**Test.** `test_a_key_that_is_a_read_only_mount_can_be_rotated` now also deletes the ledger.

**Cost.** None.
