# K210: a metadata file without read permission stopped a validator

**Found by.** The model-made operations test.

**Symptom.** Root replaced `ledger/head` by a copy with mode 0600. Every recovery then failed, with no damage record.

**Cause.** Only a segment without read permission counted as damaged.

**Fix.** Recovery renames such a file if it can do without it, and records the damage. It still refuses, and names the file,
for `format`, the certificates and the vote log: they may be the only proof of what is stored.

**Test.** `replaceable_file_without_read_permission_is_replaced`.

**Cost.** None.
