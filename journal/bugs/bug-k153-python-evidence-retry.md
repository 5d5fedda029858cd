# K153: Python tried to submit evidence only once

**Found by.** The model-made client test.

**Symptom.** A validator signed a false entry while the others refused connections for 1.5 s. It was not flagged.

**Cause.** The background submission made one pass over the validators.

**Fix.** It retries for a minute, also after a signer error.

**Test.** `test_evidence_outlasts_a_restart_of_all_validators` in `clients/python/tests/test_transient_refusals.py`, which
fails without the fix.

**Cost.** During an outage, `close` waits up to its 5 s for pending evidence.
