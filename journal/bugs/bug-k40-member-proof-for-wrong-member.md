# K40: a member proof could name the wrong member

**Found by** the model-made governance test.

**Symptom.** With five members, a removal that four had signed but that was never executed let a proof pass with three
approvals. Another member then registered that key, and `verify` accepted its record under either name.

**Cause.** A proof cannot show withdrawals, so the verifier lowers its quorum after any removal that a quorum has signed. The
registry reserved a key only at the true quorum.

**Fix.** The registry tracks the removals that a proof can show, each with the quorum that the earlier ones leave, and reserves
a key at the lowest quorum. A reserved key can no longer become another member's validator key either. A proof also took a
member's own `replace-key` as executed when it had only opened a proposal; such an entry is no longer recorded (K41).

The verifiers are unchanged. The forged proof has the same form as an honest one from between a removal and its seal, so
refusing it would invalidate stored certificates. For the same reason a key that was already registered this way keeps two
proofs, which `docs/formats.md` states. Refusing the approval that makes a removal provable needs no state, but would let
one member block every removal by approving and withdrawing.

No offline verifier can fix that remainder. Replace each withdrawal by an ordinary record: the removal and the first registration then
execute, and the same entries at the same positions are an honest proof. The two proofs differ only in hashes of entries that they do not show.

**Test.** `a_quorum_that_withdrawn_removals_reduce_reserves_the_key`, for one and for two removals. It runs each case under
the previous rules too, where the second member's registration succeeds. It fails with the fix removed.
`a_key_that_the_second_rules_registered_has_a_proof_for_one_member` shows the remaining two proofs as an expected failure.

**Cost.** A changed block rule. All validators must derive the same reservations from the whole history, so the first start
after the upgrade discards the checkpoint and rebuilds the indexes.
