# K78: a member with many keys displaced the others

**Found by.** The model-made stress test.

**Symptom.** 2,500 keys with 144 KiB each made the validator close another member's connection of 272 KiB.

**Cause.** Buffers and connection slots were compared by key.

**Fix.** Both are compared by member first, as in `bug-k26-full-buffers-close-new-connections.md`.

**Test.** The test of K26 with 3,072 keys, and `member_that_fills_the_slots_with_one_connection_per_key_loses_its_own`.

**Cost.** None beyond that of K26.
