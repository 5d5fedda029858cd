# K975: a cancelled catch-up session never ended

**Found by.** A model-made test on real processes. It was a regression of the fix of [L11](bug-l11-returning-validators-stay-behind.md), and is in no release.

**Symptom.** After about one restart in five under load, `status` kept reporting a catch-up of a current validator.

**Cause.** The import ends if the core commits a range first, but the session still waited for the scheduler. That could queue one more range in the closed channel, and then wait for that range's import.

**Fix.** The scheduler ends when the import does.

**Test.** `a_cancelled_session_does_not_wait_for_its_next_range`. The case passes in 14 restarts on real processes.

**Cost.** None.
