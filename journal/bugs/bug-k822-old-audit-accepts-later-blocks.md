# K822: the old `audit verify` accepted blocks that the manual said it refuses

**Found by.** A model-made test, with a second build of 0.4.0 as the next protocol.

**Cause.** `audit verify` and `--from` check hashes and certificates, and apply no block rule. Nothing in a block named its protocol.

**Fix.** Since protocol 5 the inputs digest names it ([protocol activation](../protocol-activation.md)), so an earlier binary refuses such a block in every reader.
It reports a bad position, as for damage. The manual now gives that message, so that an operator does not take it for an edit.

**Cost.** None.

**Test.** `test_links_follow_the_activated_protocol_and_not_their_path` runs `restore`, `audit verify` and `get --from`.
