# K329: a certificate without its set changes could name the wrong member

**Found by.** The model-made client test. It is K40 in another form.

**Symptom.** Three of five members approved a key for Bank 0, and Bank 1 then registered it. With `set_changes` deleted, both verifiers accepted
its record as Bank 0's. That needed a change of addresses after a withdrawn removal, or a member that was added and removed again.

**Cause.** A set's hash covers only its keys. So a verifier cannot notice omitted changes between two sets with the same keys, and computes
every quorum from the earlier set. The registry reserved a key only at the lowest quorum of the current set.

**Fix.** The registry computes that quorum from the earliest set with no revoked validator key, and keeps provable removals until that set changes.
One set suffices. A revoked key never returns, so every later set contains this one, has no lower quorum, and loses a key whenever this one does.
The verifiers cannot be fixed: released headers name no set number.

**Test.** `a_withdrawn_removal_reduces_the_reserving_quorum_after_a_change_of_addresses` and `the_quorum_of_a_set_that_can_recur_reserves_the_key` fail without
the fix. `the_quorum_of_a_set_with_a_revoked_key_reserves_no_key` guards against needless reservations.

**Cost.** A stricter block rule and one more field in the checkpoint, both within the unreleased version 3. In a consortium that has grown, fewer approvals than
a quorum reserve a key for the member that its holder named, until an earlier member rotates its validator key or leaves. A key that 0.2.0 registered this way keeps both proofs, as in K40.

**Open.** An `add-validator` that only the earlier set's quorum signed still proves its member name for its governance key, which another member may register later.
Reserving that key too caused K341, so we undid it. The verifiers could refuse such a proof for a record, but not for a governance entry; we did not try that.
`an_addition_without_a_quorum_proves_no_member_in_a_recurring_set` is expected to fail.
