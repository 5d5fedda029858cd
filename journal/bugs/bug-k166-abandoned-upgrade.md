# K166: an abandoned upgrade lost intact vote logs

**Found by.** The model-made test of the storage fixes.

**Symptom.** Two of four validators ran this version for 3 s and returned to bf8be8d, which declared their logs lost.
Nothing committed, also after all were upgraded. It also recorded damage to `index`.

**Cause.** The vote log got new records and the checkpoint a new key domain, but no format version rose.

**Fix.** `ledger/format` has version 3. A start writes it before it opens the vote log, and bf8be8d reads it first and
refuses. A higher version of the vote log alone would have left the false finding.

**Test.** `ledger_has_a_format_version_that_earlier_releases_refuse`, which failed before the fix.

**Cost.** No downgrade in place. bf8be8d also refuses a backup that this version has made or extended.
