# K93: one member's withdrawn proposals hung Python subscriptions

**Found by** the model-made governance test.

**Symptom.** After 16,384 withdrawn proposals of client keys for a member, a subscription to that member delivered nothing
and raised nothing.

**Cause.** The filter held every proposed key. Validators refused its length, and the follower retried without end.

**Fix.** The subscription replays the governance entries with the rules of member proofs, and adds only keys that their
member or a quorum authorized. If those exceed the limit, it requests all payloads and filters them itself.

**Test.** `test_the_filter_holds_only_authorized_keys_and_stays_within_its_limit` fails on bf8be8d.

**Cost.** Beyond 16,384 authorized keys, revoked ones included, the subscription downloads every payload of its kinds.
