# K34: a failed fsync during a merge lost request ids

**Found by.** The model-made storage test.

**Symptom.** An honest validator signed false absences, and was convicted.

**Cause.** The checkpoint in memory advanced before its file was written. After the failure, a waiting merge stored it
without its run.

**Fix.** The catalog changes only once the file is durable, and a failure is recorded under the same lock. A start also
requires one key per entry, and otherwise rebuilds the indexes. Checkpoints of bf8be8d are rebuilt in any case, because
the chain state has new fields.

**Test.** `failed_checkpoint_leaves_a_merge_nothing_to_store` and `authentic_checkpoint_that_omits_a_run_is_rebuilt`.
Each failed with its fix taken out.

**Cost.** A merge copies the client table once.
