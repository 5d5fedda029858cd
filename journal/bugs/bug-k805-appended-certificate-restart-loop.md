# K805: one appended certificate made a validator restart for ever

**Found by** a model-made test.

**Symptom.** Without its manifest, and with a copy of its first certificate appended with another offset, a validator recovered to height 0 and restarted each second.

**Cause.** Recovery took the last record for the highest. When its replay failed, it retained the true certificates. The scrubber found their blocks
intact and reopened the ledger, although nothing had changed since the recovery. The sweep found the same loop for a small false offset in the last record or in a head slot.

**Fix.** `find_last_head` searches backward until a record has a lower predecessor. Independently of any edit, a recovery that ends before intact retained
blocks turns the reopening off for that ledger, so catch-up overwrites them. A reopening thus needs a change since the last one.

**Test.** `start_after_a_kill_repairs_every_edited_field` and `start_after_a_stop_repairs_every_edited_field`.

**Cost.** A start with retained certificates verifies one more interval. After a false offset, the blocks since the checkpoint may be fetched again.

**Rejected.** Excluding only the failed certificate, or dropping records that are out of order: two false offsets in order defeat either.
