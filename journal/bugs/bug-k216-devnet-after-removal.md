# K216: a devnet did not restart after a member was removed

**Found by.** The model-made operations test.

**Symptom.** `devnet` waited 120 s, and exited with 1.

**Cause.** It waited for every index of the genesis to vote in the current set. It also printed the key of the first
member, which a removal revokes.

**Fix.** It finds its validators in the current set by member name, and prints the key of the first remaining member.

**Test.** `devnet_restarts_after_its_first_member_was_removed`, which times out without the fix.

**Cost.** None.
