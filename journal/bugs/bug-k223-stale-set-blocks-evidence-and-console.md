# K223: `evidence submit` and the console never learned a later validator set

**Found by** the model-made client test.

**Symptom.** After key rotations, both failed their handshakes until another command had updated the file of validator sets.

**Cause.** They call validators directly, without the discovery that reads make after a failure.

**Fix.** The console, and every submission of evidence in both SDKs, ask for set changes after a failure. A submission then starts again in the new set.

**Test.** `test_evidence_and_the_console_learn_a_set_in_which_all_keys_are_new` fails without the fix.

**Cost.** Up to two more connection attempts after each failed call.
