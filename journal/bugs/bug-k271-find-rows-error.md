# K271: the errors of `FindRows` named fields of other calls

**Found by** the model-made client test.

**Symptom.** Over 4,096 trades gave "request_ids has 4097 ids", and a long trade id named `known_positions`.

**Cause.** The call reused the errors of `FindRequests` and `GetTimeline`.

**Fix.** Both name `trade_ids`, with the value and the limit.

**Test.** `an_oversized_row_query_names_its_field` fails without the fix.

**Cost.** None.
