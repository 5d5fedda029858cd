# K932: the check recorded a directory outage as damage

**Found by.** CI: `test_commits_resume_after_an_outage_and_its_substitute_is_unchanged` failed once, with a `damage.json` for intact blocks.

**Cause.** The check reads segments by path. It read the empty substitute, and recorded "block is truncated" before its next write noticed the outage.

**Fix.** `begin_repair` records a finding only if the ledger's directories are still the pinned ones after the read.

**Test.** Only that system test, which does not force the order.

**Still open, by reading.** The other callers of `DamageLog` have no such condition, and a directory that returns between the read and the condition passes it.
