# L26: `verify` exits with 0 for a rejection

**Found by** a model-made test of release 0.4.0.

**Symptom.** A script that runs either verifier takes a rejected payment for a released one.

**Cause.** Both verifiers report a rejection as a failure only with `--payload-output`.

**Fix.** Both verifiers print the rejection, write `--certificate-output`, and then exit with 5, also with `--attachment`. A script that expects 0 for
a rejection must accept 5.

**Test.** `test_a_verifier_prints_a_rejection_and_exits_with_5` in `system_tests/test_rejections.py`. It fails without the fix.
