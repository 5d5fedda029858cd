# K133: an interrupted `audit follow --once` exited with 0

**Found by** the model-made client test.

**Symptom.** SIGTERM after 81 of 401 entries gave the status of a complete audit.

**Cause.** A signal is the normal end of an endless audit, and `--once` shared that branch.

**Fix.** With `--once` a signal is an error. The verified prefix is still saved.

**Test.** `test_an_interrupted_single_audit_fails` fails on bf8be8d.

**Cost.** None.
