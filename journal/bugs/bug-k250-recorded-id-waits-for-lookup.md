# K250: one recorded id stalled an ordered client that reached no quorum

**Found by.** The model-made test of ordered mode. No release has it.

**Symptom.** With two of four API ports reachable, four records took up to 18 s if the second was already recorded.

**Cause.** The look-up that saves signatures began with a linearizable read, and waited for its failure.

**Fix.** In both SDKs it uses one validator's head. Its timeout is 1 s and 50 ms for each pending id, at most 20 s.

**Test.** `test_a_recorded_id_needs_no_quorum_of_reachable_validators`, which failed before. The original case takes 1.35 s.

**Cost.** After a look-up that times out, each further recorded id makes the client sign its later records again.
