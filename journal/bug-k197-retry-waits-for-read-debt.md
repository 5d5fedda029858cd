# K197: an exact retry waits for its member's read debt (open)

**Found by.** The model-made test of the third group of fixes.

**Symptom.** While a member's `GetOutcome` calls and 20 auditors exhaust the read budget, a retry delays the later
certificates of its stream by up to 9 s.

**Cause.** The fix of K75 charges a reply before its length is known, and a stream builds one outcome at a time.

**Fix.** None yet; it needs the entry's length before the read. K75 stays fixed, because there one member delayed all
others.

**Test.** `certificate_of_an_exact_retry_does_not_wait_for_the_debt_of_its_member` is expected to fail.

**Cost.** None.
