# K267: a restart slowed commits at a long round trip

**Found by.** The model-made test of the last client and storage fixes.

**Symptom.** At a round trip of 6 s, commits took up to 37 s instead of 12 s, between 60 and 140 s after one restart.

**Cause.** The restarted validator's control link stayed on TCP. `ss` showed BBR's window falling from 188 to 4 segments, and its peers
found it silent for seconds at a time, which ended terms. A link sends no UDP probe while a chunk has been unacknowledged for 1.5 s.
Above that round trip this always held, so a link whose first probes failed never left TCP. We assume that those
arrived before the peer had its session.

**Fix.** The 1.5 s count beyond the round trip.

**Test.** `probes_continue_at_a_long_round_trip_unless_tcp_has_a_backlog`. With real processes, three of three runs took 9.0 to 12.1 s
after the first minute; two of two failed before.

**Cost.** None known. With UDP blocked, such a link still has those silences.
