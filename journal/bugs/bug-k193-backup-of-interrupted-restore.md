# K193: `backup` of a half-restored directory was empty

**Found by.** The model-made test of the second group of fixes.

**Symptom.** After a killed `restore`, `backup` printed "0 verified entries" with status 0.

**Cause.** It ignored the restore's marker files.

**Fix.** It refuses such a directory, and names the remedy.

**Test.** `start_completes_an_interrupted_restore`.

**Cost.** None.
