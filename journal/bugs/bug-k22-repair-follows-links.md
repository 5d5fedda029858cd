# K22: repair followed a symbolic link to the private key

**Found by.** The model-made storage test.

**Symptom.** A link in place of a segment made repair copy the key to `discarded/` and overwrite it.

**Cause.** Stored files were opened by path, whatever their type.

**Fix.** One function opens them, with `O_NOFOLLOW` and `O_NONBLOCK`, and requires a regular file. Anything else counts
as missing, and is unlinked or, if it is a directory, renamed. Temporary files are created exclusively. Discarded
files have mode 0600.

A first version also refused a linked `segments/`. That is a released layout, so it is accepted: only regular files with
the name of a segment are used in it. So are a linked `index/` and `discarded/` ([K169](bug-k169-linked-index.md)).

**Test.** `file_types.rs` replaces every file of an open and a closed ledger.
`target_of_a_symbolic_link_is_neither_copied_nor_changed` failed with the fix taken out.

**Cost.** An `lstat` for each open for writing.
