# K949: a replaced governance key stops trades in other members' outboxes

**Found by.** A model-made test of the fix of K864, on real processes.

**Symptom.** Between a member's `replace-key` and the next registration of its encryption key, records for it got status 400. The relay stopped 20 of 20 trades until their rows were edited.

**Cause.** The gateway took `EncryptionError::MissingKey` for a fault of the record. Since K864 it is also a passing state of the registry.

**Fix.** It gives 503. An unknown name keeps its 400.

**Test.** `test_a_record_for_a_member_without_a_key_can_be_repeated` in `system_tests/test_gateway_bugs.py`. It fails without the fix.

**Cost.** The registry does not tell an ended key from one that was never registered. So a record for such a member is repeated too, and shows in the relay's log instead of its `error` column.
