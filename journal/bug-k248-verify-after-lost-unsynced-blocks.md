# K248: `audit verify` named a bad position after a power loss

**Found by.** The model-made core test. Release 0.2.0 has it too.

**Symptom.** `ledger/head` reached the disk before its blocks. Until the next start, `audit verify` exited with 1 and "block is
truncated".

**Cause.** Blocks need no fsync of their own, and the scan required every block up to the highest certificate.

**Fix.** An editor who cuts the unsynced end produces the same ledger files, and that end is all of a small ledger, so it cannot simply
be accepted. But a power loss needs a reboot, and `clock.json` names the boot in which the validator last ran. If that is another boot,
and the failed block is unsynced and lacks bytes, the command verifies up to the last certificate before it, prints the number of later
entries, and exits with 0. An editor who forges that file gains only what a cut with its metadata already gives. `--from` still
refuses, because it would deny certified entries. A block snapshot that is read in the same boot still fails with the explanation, and
so does the test's script, which emulates the power loss that way.

**Test.** `verify_accepts_missing_blocks_only_if_a_reboot_preceded_their_sync` and
`only_missing_bytes_of_an_unsynced_block_count_as_unwritten`.

**Cost.** On another machine, or after a reboot, a cut of a killed validator's unsynced blocks is reported in the output, and not by
the status.
