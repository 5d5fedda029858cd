# K947: ranges of one entry keep a follower at its source (L32)

**Found by.** A model-made reading, and then the test below.

**Symptom.** A consumer with a cost per update got one entry per update for good, however far behind it was.

**Cause.** A source that had a range ready was polled before the hedge. Small ranges fill the connection's buffer, so one is always ready, and the hedge was never polled.

**Fix.** Only a full range gives the source that precedence.

**Test.** `a_follower_leaves_a_source_of_short_ranges`. Without the fix it times out after 60 s.

**Cost.** The follower still stays with such a source for two head queries, or about 20 s.

The other parts of L32: a page's size is K902, the console's ranges pass `test_faulty_server.py` since K875, and a token's signature already precedes its role.
