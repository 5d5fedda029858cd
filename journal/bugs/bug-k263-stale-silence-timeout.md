# K263: commits resumed late after a long round trip had ended

**Found by.** The model-made test of the consensus fixes.

**Symptom.** With one of four validators down, another had a round trip of 8 s, which ended with its queued packets
lost. In 8 of 10 runs commits resumed only after 10 to 26 s. A later partition of 8 s cost 7 to 8 s more, against 1 s.

**Cause.** Since K140's fix, a connection's silence timeout was three times the round trip of its handshake, and never
shrank. TCP's retransmission timeout is still long, so only a new connection helps.

| Fix | Test, which fails without it |
|---|---|
| The delay of a session's last acknowledgement bounds its round trip | `silence_timeout_shrinks_after_a_long_round_trip_has_ended` |
| A stalled connection gets no acknowledgement. After 3 s of silence it measures the round trip with a new TLS handshake, which needs no UDP and passes a proxy | `silent_connections_close_soon_after_a_long_round_trip_has_ended` |
| By reading: lane chunks that passed a gap counted as input, although only the stalled connection could fill that gap | `unordered_chunks_behind_a_gap_do_not_hide_a_stall_of_tcp` |

The original case now resumes after 1.0 to 4.1 s in eight runs, and after the later partition in 1.0 s. `links_connect_at_a_round_trip_of_six_seconds`
is unchanged, and `silence_timeout_stays_long_while_acknowledgements_are_slow` guards the slow path.

**Cost.** One attempt at a handshake at a time for each silent connection that opened at a round trip over 1 s.

**A neighboring case.** All round trips rise gradually to 12 s. Then the queued packets are lost and one validator is killed at once.
On a saturated machine, with four runs each, commits resumed after 5.4 to 6.6 s with records of 30 KB, and after 4.1 to 4.9 s with small ones.
Without the loss they took 2.3 to 3.8 s. Connections have since been replaced after 2 s of silence, but one that is not stalls for 3.4 s.

A trace of the simulated case showed what added to that. A proposer's timestamps follow its peers' clocks, which arrive 6 s late, and its proposal takes 6 s more.
R5 allows for that by the excess round trip, but that ends with the first short sample. A voter then refused the pipelined blocks as too old, and a whole deadline
passed before the abort. R5 now also accepts the age that a quorum's last 48 heartbeats allow.

With only that change, two runs took 5.01 s once other timing had changed. Late heartbeats kept the median round trip at its cap of 1 s, so each fetch from the killed validator waited that long.
While the median is over 4 s, the current round trip is now the longest recent sample below the cap, if there is one. Applied from 1 s on, that rule also acted on full links,
and one seed of `relayed_chains_with_a_full_pipeline_cause_no_stall` then took 5.7 s.

`commits_resume_within_5_s_if_connections_also_stall_until_their_silence_timeout` was the expected failure. Its 16 runs took 4.5 to 5.1 s, and now all take under 5 s, of which 3.4 s are the
stall. We did not repeat the runs on real processes. The cost is that a faulty proposer can use the older timestamps for up to 41 more heartbeats after such a round trip.
