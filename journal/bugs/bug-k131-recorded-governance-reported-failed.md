# K131: `governance` reported a plain failure for a recorded entry

**Found by** the model-made client test.

**Symptom.** A `replace-key` whose reply was lost printed only a refused token. A `change-addresses` after which no quorum
was reachable printed only a timeout.

**Cause.** The command returned the errors of calls after the commit as the entry's outcome.

**Fix.** With K42, the first says that the outcome is unknown. The second prints the position, and says that the effect is
unknown.

**Test.** `test_a_key_replacement_whose_reply_is_lost_has_an_unknown_outcome` fails on bf8be8d. The second message has no
test in CI.

**Cost.** None.
