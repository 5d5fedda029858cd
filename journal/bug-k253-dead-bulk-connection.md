# K253: a dead bulk connection stalled catch-up for 28 s

**Found by** the model-made test of the core fixes. It is a regression of the fix of K9.

**Symptom.** A firewall forgot the TCP connections of a validator in catch-up while another validator was down. Commits halted for about 30 s.

**Cause.** A silent bulk connection stayed open while the control session lived. That session survives on UDP, so it shows nothing about a TCP flow.

**Fix.** A silent bulk connection gets `TCP_USER_TIMEOUT` until its next input. When loss stalls the peer's responses, the peer still acknowledges
keepalives, and the connection stays open as K9 needs. On a dead flow it does not, and the connection fails. A permanent user timeout would
close the sender's side of such a stall.

**Test.** `dead_bulk_connection_is_closed_while_the_control_connection_works` fails without the fix. In the original case commits now resume after 8 to 11 s.
The test of K9's stall is unchanged; its lossy measurements were not repeated.

**Cost.** One more file descriptor per peer. The limit stays 28 s on systems other than Linux, and behind a TCP proxy that acknowledges but forwards nothing.
