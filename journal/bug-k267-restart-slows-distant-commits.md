# K267: a restart slows commits at a long round trip (open)

**Found by.** The model-made test of the last client and storage fixes.

**Symptom.** At a round trip of 6 s, commits take up to 29 s instead of 12 s, between 60 and 140 s after one restart.
K245's script omits that restart.

**Cause.** Not traced.

**Fix.** None was attempted, for lack of time.

**Test.** None yet.

**Cost.** None.
