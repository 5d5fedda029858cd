# L30: two commands gave different members for one entry

**Found by.** A model-made test saw it once, and kept no entry. So it is not known which of two causes that was.

**Cause.** A candidate's entry got a member once the reader knew a later set; `find_entry_member` has fixed that. The other cause remained: f + 1 validators that
lagged behind a governance entry could deny the member of its new key, which was then printed as null.

**Fix.** For a governance entry, a denial counts only from a validator whose head covers that entry.

**Test.** `a_lagging_validator_does_not_deny_the_member_of_a_governance_key`. It fails without the fix.

**Cost.** Two more small calls to each of f + 1 validators, for the governance entries of an auditor, who has no member.
