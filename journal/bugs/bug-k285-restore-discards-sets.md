# K285: `restore` discarded the validator-set changes that the node had

**Found by.** The model-made operations test.

**Symptom.** After a restore of a backup from before all addresses changed, a validator and a replica never became ready.

**Cause.** The new ledger got only the backup's `validator-sets.json`, and both of the node's own copies moved aside.

**Fix.** It gets the newest set of the backup, the data directory and the file beside `--genesis`.

**Test.** `restore_keeps_the_later_sets_of_its_directory_and_of_the_genesis_file`.

**Cost.** None.
