# K898, K899: the member of a candidate's Match depended on the reader's sets

**Found by.** A model-made test on real processes.

**Symptom.** A true certificate of a Match failed as if forged, once the verifier knew more or fewer sets than its writer. Live readers printed no member, and later ones did.

**Cause.** A candidate signs with a key that only the next set has, and every caller looked it up in its newest set.

**Fix.** A certificate that names such a member holds the set change that shows it, which 0.4.0 verifies too. One without a member is valid if the set of its head lacks the key. Both verifiers do so. Listings use `find_entry_member`, which ignores later sets, so such a Match never has a member there. Proving the key by the approvals was no option: 0.4.0 would reject those certificates.

**Tests.** `certificate_of_a_candidates_entry_verifies_with_and_without_the_next_set`, `a_candidates_entry_has_no_member_in_any_set`.

**Cost.** `export` no longer names the member of a candidate's Match. A stored certificate that names it without the set change still needs `validator-sets.json`.
