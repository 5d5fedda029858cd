# K92: an interrupted large file could not be continued

**Found by.** The model-made command test.

**Symptom.** After 8,546 of 9,000 documents, each rerun failed with "cannot look up the rows: timeout after 30s".

**Cause.** One timeout covered a chunk of 4,096 ids, which takes up to 256 responses at the pace of the read budget. An error
restarted the chunk.

**Fix.** Each response is kept, and restarts the timeout of all chunks.

**Test.** `test_the_lookup_of_a_file_may_outlast_the_timeout_while_it_progresses` in `clients/python/tests/test_links.py`,
which failed with bf8be8d.

**Cost.** None. The look-up still costs the recorded rows' size in read budget, because validators read them.
