# K140: validators could not reconnect at a round trip over 2 s

**Found.** By the model-made history test. Open links kept working, but a restarted validator found no peer.

**Cause.** The timeouts of TCP's handshake (2 s), of the TLS handshake, the hello and the set exchange (5 s) and of a silent
link (3 to 4 s) were fixed. Followers and the Rust SDK had the first two, and the API its own 5 s.

**Fix.** A longer timeout alone would delay recovery from an outage by TCP's backoff. So the short attempts stay, and after
a timeout one attempt with long timeouts runs beside them (`Dialer`). The later timeouts are at least three of the round trips that
the handshake measured. An acceptor needs no measurement before that, because eviction already bounds its unauthenticated connections.

**Test.** `links_connect_at_a_round_trip_of_six_seconds` was an expected failure, and now also passes frames.
`an_attempt_from_an_outage_delays_no_later_one` and `repeated_calls_connect_although_each_attempt_outlasts_a_call` cover the dialer and
the SDK. The original case commits 17.6 s after the restart.

**Cost.** A second socket for each link to an unreachable peer. Keepalives still limit the round trip: that of TCP to 28 s, and for
followers and clients that of HTTP/2 to 10 s.
At a round trip of 4 s a record committed 82 s after the restart. At 6 s none committed in 120 s even without a restart, which we attribute to the
limits of the core's timeouts.
