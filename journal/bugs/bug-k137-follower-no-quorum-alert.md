# K137: a starting replica raised KiravaleNoQuorum

**Found by.** The model-made operations test.

**Symptom.** Until it had caught up, a replica exported `peer_alive` 0 for every member.

**Cause.** The metrics were omitted by phase, and every follower begins in the phase `starting`.

**Fix.** They are omitted for every instance without peer links.

**Test.** `test_a_follower_has_no_metrics_about_peers`.

**Cost.** None.
