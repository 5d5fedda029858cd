# K812: reads and proofs named the former holder of a reassigned stream

**Found by** a model-made test on real processes.

**Symptom.** After a reassignment, `stream`, a fresh proof and the console named the former holder until the new one added a record.

**Cause.** Readers derived the writers from the last record. The grant was only in the validators' registry.

**Fix.** Each page of a stream has a signed claim of the stream's last reassignment. A reader needs f + 1 equal claims, and a proof of version 2 holds them.
`writers` has the new writers, so a program that ignores `pending_reassignment` is right too. Against validators of 0.4.0, which sign no claim, the reader replays
the governance entries, and writes a proof of version 1. Both verifiers report the reassignment of such a proof as unknown, so a holder gains nothing by
removing the claims.

**Test.** `no_single_validator_hides_a_pending_reassignment`, `system_tests/test_reassignment.py`, the console's
`test_a_stream_search_shows_a_pending_reassignment`, and the vectors `stream-proof-*reassignment*`, which both verifiers judge.

**Cost.** One more signature per page. Verifiers of 0.4.0 refuse a proof of version 2, and clients of 0.4.0 still show the last record's writers.
A false claim is outvoted, but convicts nobody.

**Rejected.** A proof from governance entries needs the whole governance history, because a withdrawal or a removal changes which approval is the last, and
a second implementation of the registry in Python.
