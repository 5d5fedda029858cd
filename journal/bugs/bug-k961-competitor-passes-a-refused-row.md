# K961: a row overtook an earlier row of its stream, behind a refused one

**Found by.** A model-made review beside the seeded model of files, and confirmed on real processes.

**Symptom.** Three rows of different trades expected version 0 of one stream. The first waited for its trade, and the second was refused at once. The third was then
recorded and the first rejected, although the file has them in the other order.

**Cause.** A row awaits only the preceding row of its stream, and a refused row published its result without awaiting its own predecessors.

**Fix.** A row publishes its result only once all rows that it follows in its streams have theirs.

**Test.** `test_a_competitor_does_not_pass_the_rows_before_a_refused_one` in `system_tests/test_row_results.py`, which fails without the fix.

**Cost.** None known.
