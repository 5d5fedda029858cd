# K297: a candidate that could not vote was added

**Found by.** The model-made operations and storage tests. The slow clock was a regression: such a Match used to expire.

**Symptom.** A candidate with a wrong clock, VRF key or peer address, or without `ledger_time_offset_s`, recorded its Match. The seal raised the
quorum, and with one crashed validator of four nothing committed.

**Cause.** The Match depended only on the candidate's files.

**Fix.** Before its Match, a validator compares its VRF key, binds its peer address, and compares its time with that of f + 1 validators. A
status has no offset, but the latest timestamp minus a validator's ledger time lead is a lower bound of its block time. So a ledger time that is ahead
of all validators keeps nobody out, and f liars decide nothing.

**Test.** `test_unfit_candidate.py`. Each of its four tests failed before. `test_a_validator_that_boots_a_year_ahead_is_not_ready` already passed.

**Cost.** One round of status calls. The candidate cannot know of a firewall. K311 added the API address, and K312 replaced the lower bound with the block clock.

**Open.** `test_one_fault_is_tolerated_after_a_match` is expected to fail if the approved address refuses connections: the candidate is added, and
nothing commits once another validator stops. It passes with an open port. A candidate that dials itself would pass a firewall on its host and fail
behind some NATs, so a fix needs its peers to dial it before the seal, which changes the protocol. A port that is taken after the Match has no test of its
own, because the seal follows within seconds and a test would race with it.
