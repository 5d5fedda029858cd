# K222: outdated validators made clients deny evidence and members

**Found by** the model-made client test.

**Symptom.** With only two starting validators, `evidence list` printed that the ledger holds no evidence. Python's `find_member` returned `None`
after a linearizable read had covered the registration, and `attribute_certificate` returned no member.

**Cause.** `evidence list` dropped every conviction with fewer than f + 1 reports, however few validators had answered. A member proof has
no head, so both SDKs skipped the check of the minimum height.

**Fix.** A conviction is omitted only if f + 1 started validators lack it, and otherwise the command fails. After a linearizable read, the denial
of a member counts only if it is repeated after a head of that height. Python, like Rust, accepts no denial for the signer of a record. K206 covers the server.

**Tests.** `a_conviction_is_omitted_only_if_f_plus_one_started_validators_lack_it`, and `test_lagging_validators_hide_no_member`, which fails
without the fix. The same change of Rust's `find_member` has no test.

**Cost.** After a linearizable read, an unknown key takes three calls per validator.
