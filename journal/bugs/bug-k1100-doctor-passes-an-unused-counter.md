# K1100: `doctor` passed a run counter that the validator could not write

**Found by** a model-made test on real processes.

**Symptom.** The key directory was read-only for the validator alone, as the systemd unit makes every one but `/etc/kiravale/keys`. `doctor` printed `ok` and the path of a counter
that did not exist, and an outdated copy started. It also passed a full key volume, with which three of four validators did not vote after a restart.

**Cause.** `doctor` tested its own permission to write, and never read the counter.

**Fix.** It warns if the log has a token that the counter has not reserved, and if the key volume has no free block.

**Tests.** `test_doctor_warns_without_a_writable_key_directory` and `test_doctor_warns_of_a_full_key_directory`, which both fail without the fix.
