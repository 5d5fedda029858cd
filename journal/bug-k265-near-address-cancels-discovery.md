# K265: a near address keeps a distant client from learning the set (open)

**Found by.** The model-made test of the last client and storage fixes.

**Symptom.** The near validator is down, and the others have rotated their keys at a round trip of 900 ms. Existing
readers receive nothing. If a listener without TLS answers at the near address, new commands fail too, which K258's fix
caused.

**Cause.** The discovery timeout follows the fastest handshake over all addresses, and never grows.

**Fix.** None was attempted, for lack of time. K258's fix stays, because that bug needed no failed validator.

**Test.** None yet.

**Cost.** None.
