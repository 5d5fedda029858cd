# K946: a trickled response hangs `audit compare`

**Found by.** The model-made `clients/python/tests/test_faulty_server.py`, at its first run.

**Symptom.** With `--timeout-s 10`, one validator that sent a padded response at 16 KiB/s kept the command from printing anything for over 120 s.

**Cause.** The SDK extends a call while its response arrives. Other reads hedge such a call, but this command needs each validator's own answer.

**Fix.** One response may take `--timeout-s`, or three times as long as f + 1 validators need, as for refusals by the read budget. The validator then counts as not answering.

**Test.** `test_every_read_returns_the_true_result[TricklingServer]`. It fails without the fix.

**Cost.** Up to f honest validators behind much slower links than the others need a higher `--timeout-s`, or `--validator`.

**Limit.** It is per response, so a validator can still take nearly `--timeout-s` for each full range, and the summary waits for it. Evidence against other validators does not.

**No fix exists.** The command must verify each validator's own copy. An honest validator behind a slow link sends the same bytes at the same times as one that delays them, so any rule treats both alike: it waits for both,
or reports both as not answering. `--timeout-s` is that choice, and bounds the scan by one timeout for each attempt of a range. A limit of the whole scan at three times that of f + 1 validators only moves the threshold. Ranges are read one
at a time, so it would fail every long comparison with an honest validator whose round trip is three times theirs.

**Test of the limit.** `a_validator_that_delays_every_response_is_not_awaited` is the expected failure.
