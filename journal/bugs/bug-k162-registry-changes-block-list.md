# K162: one governance key made `governance list` time out

**Found by** the model-made test of the governance fixes.

**Symptom.** While one member opened and withdrew proposals, `list` timed out for an operator at unequal distances from the validators.

**Cause.** The fix of K25 needed f + 1 equal registries, but each validator answers at its own head.

**Fix.** Without such an agreement, 2f + 1 answers decide each proposal, approval and client key alone: it is listed if f + 1 report it.
The members and auditors still need f + 1 equal answers; one member alone changes those at most 100 times, and once a day.
Serving the registry at a past position would make validators retain a copy per block, and a replay takes as long as that member wants.

**Tests.** `test_list_needs_no_two_equal_lists_of_proposals`, and the unit tests of `agreement.rs`.

**Cost.** An item that changes during the call is listed in either state, so the list may not be that of one position.
