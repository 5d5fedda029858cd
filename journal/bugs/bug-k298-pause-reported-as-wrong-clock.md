# K298: after a pause, `/readyz` and `doctor` blamed a correct clock

**Found by.** The model-made storage test. It is a regression of the diagnosis of wrong clocks.

**Symptom.** A validator was paused for 13 s while its peers failed. It then reported a wrong clock, and not the missing quorum.

**Cause.** Heartbeats that waited in the socket seemed 12 s slow, and no later one replaced them.

**Fix.** Without a quorum, readiness names that cause.

**Test.** `readiness_blames_no_clock_without_a_quorum`.
We later undid the fix, and the test failed: readiness blames the clock.

**Cost.** None.
