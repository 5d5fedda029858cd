# K1052: the console showed a former holder as "Searched stream now"

**Found by** a model-made test of release 0.5.0 in a browser: search a stream, transfer it, and open an entry.

**Cause.** The dialog showed the state that the search had read.

**Fix.** The dialog reads the stream before it opens, and each second while it is open: one read would only have moved the bug to a dialog that stays open. A read that fails, or takes 4 s,
shows "Unknown". The route `/api/stream` returns only the state, because the search reads up to 128 entries. The search's own note already has the time of its read.

**Test.** `test_a_dialog_shows_the_current_writers_of_the_searched_stream` in `system_tests/test_console.py`, which fails without the fix.
