# K164: a revoked key got later heads for a second

**Found by** the model-made test of the governance fixes.

**Symptom.** On its open stream, a revoked client key looked up a record of another key of its member, and got a later head.

**Cause.** In the grace period of K42, a session used the role that its caller had when the stream opened.

**Fix.** A look-up and a new submission check the caller's role after they have chosen the head.

**Tests.** `open_session_of_a_revoked_key_gets_no_certificate_of_another_key`.

**Cost.** One more registry look-up per submission, not measured.
