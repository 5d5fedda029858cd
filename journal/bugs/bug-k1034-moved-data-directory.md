# K1034: the originals of moved data directories forked the ledger

**Found by** a model-made test on real processes.

**Symptom.** Three of four validators copied their data directories to volumes, mounted those over the originals, voted, and later started before the mounts. They certified a second record at one position.

**Cause.** The mount hides `last-vote-log.json` together with the log, so the original is a consistent snapshot. That is [a rollback](../vote-log-rollback.md).
Release 0.5.0 only told operators to delete the original.

**Fix.** A [run counter](../run-counter.md) beside the key requires the vote log's newest token, and a start with a lower one is refused. `doctor` warns where there is no writable key directory.

**Tests.** `storage/run_counter/tests.rs` has copies, snapshots, a failure at each write, and a seeded model of three directories. `system_tests/test_run_counter.py` runs the move, each remedy and both kinds of rotation on real processes.
