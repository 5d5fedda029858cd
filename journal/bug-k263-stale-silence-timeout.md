# K263: commits resume late after a long round trip has ended (open)

**Found by.** The model-made test of the consensus fixes.

**Symptom.** With one of four validators down, another had a round trip of 8 s, which ended with its queued packets
lost. In 8 of 10 runs commits resumed only after 10 to 26 s. A later partition of 8 s cost 7 to 8 s more, against 1 s.

**Cause.** Since K140's fix, a connection's silence timeout is three times the round trip of its handshake, and never
shrinks. TCP's retransmission timeout is still long, so only a new connection helps.

**Fix.** None was attempted, for lack of time. The timeout must follow the current round trip, which a session does not
measure. K140's fix stays, because without it such a link never connects.

**Test.** `silence_timeout_shrinks_after_a_long_round_trip_has_ended` is expected to fail.

**Cost.** None.
