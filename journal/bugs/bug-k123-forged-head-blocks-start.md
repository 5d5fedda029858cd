# K123: one edited certificate blocked every start

**Found by.** The model-made operations test.

**Symptom.** The start asked for the history of a set change that had never happened.

**Cause.** An unverified record that named an unknown set was believed.

**Fix.** It is believed only if the stored blocks hold a seal of a later set with the signature of a current validator.
Otherwise it is damage.

**Test.** `head_of_an_unknown_set_refuses_the_start_only_after_a_signed_seal`, which failed with the fix taken out.

**Cost.** None.
