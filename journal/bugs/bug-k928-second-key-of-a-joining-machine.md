# K928 (open): a joining machine does not vote with another key than that of `init --join`

**Found by.** A model-made test on real processes. It is a regression of the fix of [K802](bug-k802-wrong-key-loses-vote-log.md), which stays because that bug lost a key or trusted forged files.

**Symptom.** The approved key is in `next-validator.key`, and `validator.key` holds one that no set has had. The process keeps following, and warns twice a second. After
the move that the warning advises, the start is refused with "belong to another key".

**Cause.** `check_retired_key` refuses every `validator.key` that is no earlier key of the member.

**Fix.** None was attempted. The rotation could accept that key without trusting its MACs.

**Test.** The expected failure `test_a_joining_machine_votes_with_its_next_key`.
