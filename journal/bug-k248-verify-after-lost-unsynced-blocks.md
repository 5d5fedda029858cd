# K248: `audit verify` named a bad position after a power loss

**Found by** the model-made core test. Release 0.2.0 has it too.

**Symptom.** `ledger/head` reached the disk before its blocks. Until the next start, `audit verify` exited with 1 and "block is truncated",
which the manual described as an edit.

**Cause.** Blocks need no fsync of their own, and the scan requires every block up to the highest certificate.

**Why the status stays.** An editor who cuts the unsynced end of a segment, and leaves the certificates, produces the same files byte for byte.
No verifier can accept one and refuse the other. That end is up to 64 MiB, and so all of a small ledger. The command promises to refuse a cut that
leaves the metadata, and certified entries really are missing. `restore` may accept it, because peers supply the rest.

**Change.** If the failed block itself is unsynced and lacks bytes, the message says that a power loss can explain it, and what recovers it.
This is no fix of the status, and the test's script still fails.

**Test.** `only_missing_bytes_of_an_unsynced_block_count_as_unwritten`.

**Cost.** None.
