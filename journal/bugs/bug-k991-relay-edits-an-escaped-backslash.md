# K991: the relay stopped a trade whose id contains the text `\u0000`

**Found by** a model-made reading of the example, and then shown on real processes.

**Symptom.** Once that trade's recorded row was deleted from the outbox, its next row got a false `predecessor_missing`.

**Cause.** The relay replaces the escape sequence of NUL before PostgreSQL parses a response. It also matched the second half of an escaped backslash, so the trade ids differed.

**Fix.** Escaped backslashes are replaced first. The mirror, which has the only other such replacement, was right already.

**Test.** `test_a_deleted_row_stops_its_trade_unless_it_is_recorded` with that id. It fails without the fix.
