# K821: `doctor` failed for good after a completed upgrade

**Found by.** A model-made test, which deleted the staged file after step 4.

**Cause.** `doctor` probed `active-binary`, although its own binary had the activated protocol. `staged-binary` stayed behind in the same way on a
validator that got the new package without an activation of its own.

**Fix.** `doctor` uses the rule of a start ([K818](bug-k818-restart-executes-unapproved-binary.md)), which ignores an obsolete link. A running node ends a staging of
its own protocol once the ledger has that protocol.

**Cost.** None.

**Test.** `test_links_follow_the_activated_protocol_and_not_their_path`.
