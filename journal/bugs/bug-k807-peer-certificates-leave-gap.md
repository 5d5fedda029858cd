# K807: a peer's `certificates` left a gap that was never repaired

**Found by** a model-made test.

**Symptom.** A peer's file with more early records was copied over that of a running validator. Its checks passed, and `audit verify` failed for good.

**Cause.** The validator cut the file at its own record count. The remaining records were valid and in order, but ended early, and no record was left for the rest.

**Fix.** Each append first compares the last certificate in the file with the one that the writer stored last, and adds a placeholder for each interval
between them. The checks fetch those. On an idle ledger, a check that finds an earlier certificate in the last record reports the file, and stores the head again.

**Test.** `ledger_fetches_the_certificates_that_a_peers_denser_file_displaces`, with and without a restart and commits before the check.

**Cost.** One cached read of a record per stored certificate, so per MiB of blocks.

**Rejected.** Treating a long distance between adjacent records as damage: one large commit causes that too, and no peer could then end the repair.
