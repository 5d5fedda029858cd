# K147: `/v1/follow` ended with no error line at a revocation

**Found by** the model-made client test.

**Cause.** The connections of a revoked auditor or validator key were closed at once, before the stream could yield its error. Only client and
governance keys had a grace period.

**Fix.** Every key has it. Access does not depend on the connection: each call and each response checks the key's role.

**Test.** `test_the_stream_of_a_removed_auditor_ends_with_an_error_line` fails without the fix. The other tests of that file now require the line too.

**Cost.** Such a key's connections stay open for 1 s more.
