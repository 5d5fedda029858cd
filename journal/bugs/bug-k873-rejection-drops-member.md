# K873: a rejection made its signer's member optional

**Found by.** A model-made test on real processes.

**Symptom.** A payment was printed with `member: null` if a rejection of its key followed it, one validator lied and one lagged.

**Cause.** `fetch_members` took the kind `rejection` for a system kind, whose signer may have no member.

**Fix.** It uses the envelope's kind.

**Tests.** `the_signer_of_a_rejection_must_have_a_member`.

**Cost.** None.
