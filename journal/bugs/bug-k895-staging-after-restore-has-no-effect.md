# K895: staging had no effect on a ledger with blocks after the activation

**Found by.** A model-made test. Between steps 3 and 4 of an upgrade, an operator restored a backup with the new binary and staged it. Each start of the
installed binary then failed with `this version cannot apply certified block 12`.

**Cause.** A start reads `staged-binary` only after it has opened the ledger, which fails on those blocks.

**Fix.** Release 0.4.0 cannot change, but it runs `upgrade prepare` of the new binary. That now activates its binary if [the format file](bug-k926-release-0-4-writes-protocol-5.md) has its protocol.
`replace-storage-secret` had the same failure, after it had replaced the secret. It and `reconstruct-log` now execute the activated binary, as `backup` does.
Those commands of 0.4.0 do not, so the manual says to run the new binary's.

**Rejected.** Writing the link in `restore`. It would miss a copied snapshot, and leave a link after every restore.

**Cost.** None.

**Tests.** `format_file_states_the_protocol_of_the_blocks`, `test_links_follow_the_activated_protocol_and_not_their_path`, and with the real binary
of 0.4.0 `test_release_0_4_0_activates_this_one_and_then_the_next`.
