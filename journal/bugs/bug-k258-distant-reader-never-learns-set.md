# K258: distant readers never learned a set in which every key is new

**Found by** the model-made client test. At a round trip of 1.2 s, reads of both SDKs failed for the servers' unknown keys.

**Cause.** The timeout of a discovery follows the measured handshakes, and one that failed for its pinned key was not measured.
So every discovery was cancelled during its second, unpinned handshake.

**Fix.** Both SDKs measure such a handshake too.

**Test.** `a_read_queries_distant_servers_with_unknown_keys_for_their_set` fails without the fix. Python has `test_dialer.py`.

**Cost.** None.
