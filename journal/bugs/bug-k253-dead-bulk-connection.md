# K253: a dead bulk connection stalled catch-up for 28 s

**Found by** the model-made test of the core fixes. It is a regression of the fix of K9.

**Symptom.** A firewall forgot the TCP connections of a validator in catch-up while another validator was down. Commits halted for about 30 s.

**Cause.** A silent bulk connection stayed open while the control session lived. That session survives on UDP, so it shows nothing about a TCP flow.

**Fix.** A silent bulk connection gets `TCP_USER_TIMEOUT` until its next input. When loss stalls the peer's responses, the peer still acknowledges
keepalives, and the connection stays open as K9 needs. On a dead flow it does not, and the connection fails. A permanent user timeout would
close the sender's side of such a stall.

That still paused catch-up for 8 to 11 s, and for 28 s behind a TCP proxy that acknowledges but forwards nothing. No observation of one
connection tells such a proxy from a stall. So a stall is now tolerated only while other bulk connections deliver a download. Once none has for
the silence timeout, catch-up has paused anyway, and the connection is closed. The source, which downloads nothing, closes its side too, so either may be the dialer.

**Tests.** `dead_bulk_connection_is_closed_while_the_control_connection_works` and `silent_bulk_connection_is_closed_once_the_download_has_paused`
each failed without their fix. In three runs of the original case, imports resumed after 3.4 to 5.0 s, and commits after 6.3 to 6.6 s, with the rest of the download.

The first test, and that of K9's stall, now have a third validator that delivers a download. Without it, K9's test was exactly the proxy's case,
and required the opposite result. K9's measurements with 2% loss were not repeated.

**Cost.** One more file descriptor per peer. A source that receives nothing for 4 s discards its responses in flight, as in 0.2.0.
