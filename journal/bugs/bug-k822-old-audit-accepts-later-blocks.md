# K822: the old `audit verify` accepted blocks that the manual said it refuses

**Found by.** A model-made test.

**Cause.** The manual was wrong. `audit verify` and `--from` check hashes and certificates, and apply no block rule, so their answers on later blocks are right.

**Fix.** The manual names only `restore`.

**Rejected.** Ending the scan at an activating seal. It would refuse right answers, and release 0.4.0 cannot change.

**Test.** `test_links_follow_the_activated_protocol_and_not_their_path` checks both statements.
