# K847: a row's outcome depended on how many rows preceded it

**Found by** a model-made test of release 0.4.0.

**Symptom.** Two rows competed for version 0 of a stream. A third, for version 1, was recorded only if the first two were adjacent.

**Cause.** `StreamRoutes` kept the earlier update of a version only while it was pending.

**Fix.** The deletion of `StreamRoutes` ([K590](bug-k590-k760-k829-k838-guessed-predecessors.md)). A row builds on the preceding row of its stream, so
the third row is now refused at any distance.

**Test.** `test_an_outcome_does_not_depend_on_the_distance_between_rows` in `system_tests/test_row_results.py`, which fails on 7e72eb0a.
