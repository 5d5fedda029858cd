# K944: offline commands called a returned `ledger/` complete

**Found by.** A model-made test on real processes. Release 0.4.0 fails too.

**Symptom.** A validator ran without its `ledger/` volume, and was stopped. After the mount, `backup` succeeded with 100 of 121 entries.

**Cause.** The manifest on the volume still said that the ledger was closed. A start also took that for a confirmed end.

**Fix.** `last-ledger.json` names the directory of the last recovery. Any other in `directory-history.json` has an unknown end, until a quorum has confirmed its head. A copy is not in that history, so a deliberate move is unaffected. A first version put that mark in the history itself, where even a refused start of release 0.4.0 removed it.

**Test.** `test_ledger_that_returns_after_a_run_without_it_has_an_unknown_end`.

**Cost.** One more write of that file after a reboot. A run on a substitute that committed nothing gives status 6 too.
