# K169: the upgrade removed a linked `ledger/index` and recorded damage

**Found by.** The model-made test of the storage fixes.

**Symptom.** bf8be8d ran with the link. This version rebuilt the index on the volume of `ledger/`, and `audit damage`
showed `index`.

**Cause.** The fix of [K22](bug-k22-repair-follows-links.md) removed every link in place of `index/` or `discarded/`.

**Fix.** Only a link that leads to no directory is removed, with a log line. As in `segments/`, only regular files with
the ledger's own names are used in the target.

**Test.** `each_subdirectory_may_be_a_link`, which failed before the fix. The test that nothing is written through such
a link forbade the released layout. Its replacement,
`foreign_files_in_a_linked_index_or_discarded_directory_are_unchanged`, requires that keys and logs in the target stay
intact.

**Cost.** Whoever can edit `ledger/` can have index files written in another directory of the validator's user.
