# K879: a gateway never signs again after an outage of its token

**Found by.** A model-made test on real processes.

**Symptom.** Every record gets 503, and `/readyz` stays 200.

**Cause.** `load_module` initializes the module once per process, and SoftHSM finds a token again only after a new initialization.

**Fix.** If a new session fails too, the library is finalized and initialized, at most once a second, and under a lock that excludes every other call. All idle sessions of the
library are closed first, because their handles are used again. A rejected PIN causes no initialization, and a library that other code has initialized is left alone.
The gateway signs a probe every 10 s, and fails `/readyz` while that fails. Only SoftHSM was tried.

**Test.** `test_signing_resumes_after_a_token_outage` in `system_tests/test_gateway_bugs.py`. It fails without the fix.

**Cost.** One signature per 10 s. An initialization makes the other keys of that library log in again.
