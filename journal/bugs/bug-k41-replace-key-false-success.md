# K41: `replace-key` reported success while the stolen key stayed valid

**Found by** the model-made governance test.

**Symptom.** After 10,000 registrations, `replace-key` printed its usual output, but had only opened a proposal.

**Cause.** The rules turned a replacement at the registration limit into a proposal, which the command did not expect.

**Fix.** Printing the proposal would have left a thief able to take away the member's right to replace its key. A replacement
with a governance key's proof (K24) now takes effect at any registration count; the limit of 100 in a row bounds it. No stored
entry has such a proof, so history replays unchanged. With the old proof it is rejected at the limit, and the
command then signs it again with the new one. For a resubmitted file
that an earlier release recorded, the command replays the certified entries to tell whether it opened a proposal.

**Test.** `a_member_replaces_its_governance_key_at_the_registration_limit`, which also shows the old result under the previous rules,
and fails with the fix removed. `test_registration_limit.py` runs the command at the limit.

**Cost.** A changed block rule, and up to 100 more keys per member in the registry between two decisions of a quorum.
