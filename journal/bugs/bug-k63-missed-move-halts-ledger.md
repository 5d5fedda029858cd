# K63: a missed change of addresses halted a running quorum

**Found.** By the model-made governance test, in two forms: only the moving validator committed the seal, or a returning
validator had missed the moves of all running peers.

**Cause.** Changes were only pulled, from the API addresses of the old set. A link between different sets was refused
and carried no certificate.

**Fix.** Each validator dials the peer port of every silent peer once a second, and the side with the later set sends
the missing changes (`docs/links.md`). Adding them to the link's hello would not have sufficed: only the lower index
dials a link, and its TLS refuses a rotated key. So the exchange has its own ALPN protocol and pins no key. Changes go
only to a side that proves a key of the newest set, which may be its next key, so a revoked key learns none.

**Test.** `test_a_validator_learns_that_all_peers_have_moved` in `system_tests/test_set_changes.py` fails on bf8be8d,
with and without a missed own rotation. `changes_pass_in_either_direction_and_only_to_a_key_of_the_newest_set` covers
the exchange. `test_commits_resume_whenever_a_quorum_runs` combines all kinds of change with f faults: seeds 1 to 24
passed, and the longest gap was 3.1 s.

**Cost.** One TLS handshake per silent peer and second. Whoever knows the ledger id and reaches the peer port learns the
set number and the validator's public keys, and can make it verify one invalid certificate per connection.

**A validator that also missed its own move** listens on its old address, which nobody dialed. Peers now also dial the last four former peer addresses
of a silent member. `test_a_moved_validator_learns_that_all_peers_have_moved` in `system_tests/test_validator_bugs.py` failed without that.
It costs up to four more dials per silent peer and second, and whoever now owns such an address learns the ledger id, the set number and the dialer's public keys.

**What no protocol can fix.** If the validator listens on no address that the ledger has for it, and every peer has left every address that it knows,
no process has an address of the other side. The same holds for a replica, whose address the ledger lacks. Only the operator has that information.
