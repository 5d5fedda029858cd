# K266: the output of a failed first backup verifies as empty (open)

**Found by.** The model-made test of the last client and storage fixes.

**Symptom.** `audit verify` and `restore` exit with 0, and report 0 entries.

**Cause.** K255's fix marks only an incomplete restore, not an incomplete backup.

**Fix.** None was attempted, for lack of time.

**Test.** None yet.

**Cost.** None.
