# K165: an offline `replace-key` failed at the registration limit

**Found by** a model-made review.

**Symptom.** Found by reading: the file had a client proof, which the limit refuses.

**Cause.** Only the online command could sign again with the governance proof.

**Fix.** The file holds both entries (K159), and both paths share one fallback.

**Tests.** `test_registration_limit.py` submits such a file twice.

**Cost.** None.
