# K79: conflict responses bypassed the read budget

**Found by.** The model-made stress test.

**Symptom.** One key received 800 Mbit/s of conflict certificates.

**Cause.** Only uploaded bytes were counted.

**Fix.** As in `bug-k75-lookups-block-api-thread.md`.

**Test.** `lookups_and_conflicts_of_a_document_are_paced_by_the_read_budget`.

**Cost.** That of K75.
