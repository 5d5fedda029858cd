# K26: one member's uploads closed every new connection

**Found by.** The model-made stress test.

**Symptom.** 416 upload headers filled the 384 MiB of API buffers exactly. Every new connection of another member was
then closed.

**Cause.** A call is charged before its token is checked, and at the total, connections without a token were closed
first, whatever they held.

**Fix.** Owners form groups: a member's keys, each other key, and all addresses without a token. The largest group loses
connections, until the total holds again. A new connection is closed only if connections without a token together hold
more than any member.

**Test.** `member_that_fills_the_total_with_any_number_of_keys_loses_its_own_connections`.

**Cost.** One more atomic addition per change of a buffer.
