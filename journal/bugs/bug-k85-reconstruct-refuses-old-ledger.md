# K85: `reconstruct-log` refused intact donors beside an old ledger

**Found.** By the model-made operations test: `holds no intact vote log`, after any set change since the backup.

**Cause.** The command knew only the sets in the own ledger, and all validators are stopped while it runs.

**Fix.** A validator stores the set changes in `vote-log/` before it votes, and the command verifies and adopts those in
the donors' copies. An option for the file would have left the documented procedure broken. For a copy from an earlier
release, the error names the file to add.

**Test.** `test_logs_are_reconstructed_beside_ledgers_that_precede_the_set` in `system_tests/test_set_changes.py` fails
on bf8be8d.

**Cost.** One more file, written at each start.
