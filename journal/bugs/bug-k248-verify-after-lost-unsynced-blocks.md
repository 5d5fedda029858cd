# K248: `audit verify` names a bad position after a power loss (open)

**Found by.** The model-made core test. Release 0.2.0 has it too.

**Symptom.** `ledger/head` reached the disk before its blocks. Until the next start, `audit verify` exits with 1 and "block is
truncated". The message says that a power loss can explain it.

**Cause.** Blocks need no fsync of their own, and the scan requires every block up to the highest certificate.

**Attempt.** A power loss needs a reboot, so the command accepted unsynced blocks that lack bytes if `clock.json` named another boot.
That did not cover a snapshot in the same boot. The model-made storage test then showed a worse bug: every copy on an auditor's
machine is from another boot, and a payload with a run of zeros looks like a lost write. An edited amount gave status 0. The attempt is undone.

**Why no fix exists.** An editor can produce exactly the files that a power loss leaves, and the unsynced end is all of a small ledger.
Only an fsync of the blocks before each write of `head` would rule those files out, at the cost of a second fsync per commit.

**Test.** `verify_tells_a_power_loss_from_a_truncation` is the expected failure. `verify_refuses_zeros_in_unsynced_blocks_of_another_boot`
replaces the attempt's test, which required status 0.

**The opposite use of the boot is sound.** Without a reboot, no power loss explains missing bytes, so `audit verify` exits with 1 instead of 6. Release 0.4.0 had dropped that with its test.
The boot is bound to the device and the inode, so a snapshot still gives 6; only the formats before 0.4.0 rely on `clock.json`.
See `verify_refuses_a_truncation_that_no_power_loss_explains` and `verify_refuses_a_truncation_after_a_kill_but_not_in_a_snapshot`.
