# K140: validators cannot reconnect at a round trip over 2 s (open)

**Found.** By the model-made history test. Open links keep working, but a restarted validator finds no peer.

**Cause.** The timeouts of TCP's handshake (2 s), of the TLS handshake and the hello (5 s) and of a silent link (3 to 4
s) are fixed.

**Fix.** None. Longer attempts at the dialer alone would move the limit only to that of a silent link. All three must
follow a measured round trip, and the acceptor would have to take that from an unauthenticated peer.

**Test.** `links_connect_at_a_round_trip_of_six_seconds` is expected to fail.
