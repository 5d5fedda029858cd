# K324: a lost head stalled a start for 25 s

**Found by.** A model-made review of the code. The simulator reproduces it; it was not shown on real processes.

**Symptom.** A validator that was behind an idle ledger lost its peers' answers and heads, and voted only 24 s after the loss had ended.

**Cause.** Since K9's fix, an unchanged head for a downloading peer waits 25.6 s, even if the transport reports lost messages. After a
reconnection a starting validator repeats its query, but a full send queue is reported only to the sender.

**Fix.** That report resends the head. The interval stays, so a download that makes connections fail gets no repetitions.

**Test.** `lost_heads_are_resent_to_a_downloading_peer_when_the_transport_reports_the_loss` fails without the fix.

**Cost.** One head per connection during a download.
