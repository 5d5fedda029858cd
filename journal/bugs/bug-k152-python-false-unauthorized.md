# K152: Python called a valid key unauthorized

**Found by.** The model-made client test.

**Symptom.** Two of six members were removed, and a key was registered afterwards. 12 of 150 new clients with only the
genesis file raised `UnauthorizedError`.

**Cause.** Retired validators refuse every later key, and the SDK stopped at f + 1 refusals of its outdated set.

**Fix.** After f + 1 refusals, a submission or follower calls the other validators, whose responses reveal a newer set. Only
refusals within the newest set count. Other reads already tried every validator, and Rust needs a quorum.

**Test.** `test_a_key_that_only_retired_validators_refuse_is_valid` in `clients/python/tests/test_transient_refusals.py`,
which fails without the fix.

**Cost.** A revoked key is reported one round of calls later.
