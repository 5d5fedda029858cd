# K141: a row in flight at the upgrade from 0.1.0 halted the ledger

**Found by.** The model-made operations test.

**Symptom.** All validators voted, and nothing committed, also after a restart.

**Cause.** 0.1.0 had notarized a block that skipped a request whose `after` is a label. The rebuild under its rules
recorded the request, so no build gave the voted hash.

**Fix.** Under those rules a label is an ordinary `after`. A model-made comparison of the selection, governance and
chain state code of both releases with the present one found one more missing rule,
[K142](bug-k142-upgrade-halts-on-damage-record.md).

**Test.** `a_voted_block_that_skips_a_label_or_a_damage_record_is_rebuilt`, which failed before the fixes.

**Cost.** None.
