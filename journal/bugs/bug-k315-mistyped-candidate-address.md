# K315: the manual had no remedy for a mistyped address of a candidate

**Found by.** The model-made storage test.

**Symptom.** The candidate withheld its Match, and its `change-addresses` was refused.

**Cause.** Only an active member can change its addresses. That is intended: with this address the candidate would join as a fault.

**Fix.** The manual gives the remedy: `remove-validator`, and a new proposal with new keys. No code changed.

**Test.** `test_a_mistyped_address_is_corrected_by_removal_and_new_keys` runs the remedy under the same member name. It passed at its first run.

**Cost.** New keys and two more proposals.
