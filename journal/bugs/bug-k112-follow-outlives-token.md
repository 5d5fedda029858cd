# K112: `Follow` outlived its token on an idle ledger

**Found by.** The model-made client test.

**Symptom.** The stream ended only at the next commit.

**Cause.** The deadline was checked only after the head had changed.

**Fix.** The wait for a new head ends at the deadline.

**Test.** `follower_of_an_idle_ledger_ends_when_its_token_expires`.

**Cost.** None.
