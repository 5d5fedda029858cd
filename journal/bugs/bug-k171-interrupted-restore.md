# K171: a start after a killed `restore` recorded damage

**Found by.** The model-made test of the storage fixes.

**Symptom.** A kill at 29 of 130 points gave a permanent finding.

**Cause.** The ledgers are swapped file by file, and a start opened the mixture.

**Fix.** A marker names the step of the swap. Both steps can be repeated, and whoever locks the data directory next
completes them. A refusal would have left an enabled service down after a reboot.

**Test.** `start_completes_an_interrupted_restore`, which failed while the start ignored the marker.

**Cost.** The new files `restore-moving` and `restore-installing`. A swap that keeps failing also fails the start.
