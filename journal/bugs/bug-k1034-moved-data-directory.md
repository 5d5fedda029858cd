# K1034: the runbook promised too much for a move of the whole data directory

**Found by** a model-made test on real processes.

**Symptom.** Three of four validators copied their data directories to volumes, mounted those over the originals, voted, and later started before the mounts. They forked the ledger, although the runbook said that no validator votes from a log that a move has left behind.

**Cause.** The mount hides `last-vote-log.json` together with the log, so the original is a consistent snapshot. That is [a rollback](../vote-log-rollback.md), which the guarantees count among the f faults.

**Change.** The runbook states the condition, and says to delete the original. The behavior is unchanged, and no test shows it. A token beside `ledger-id` could detect it where `--key-directory` is used, and was not built.
