# K208: a sparse file blocked the start

**Found by.** The model-made operations test.

**Symptom.** After `truncate -s 8T` of a certificate file, the start read for hours. A file of the vote log was read whole
into memory.

**Cause.** Scans trusted a file's length.

**Fix.** Scans of records skip holes. Recovery cuts `certificates` at a hole of over 32 MiB that no certificate follows, and
a vote log file is read only up to such a hole. The checkpoint and `validator-sets.json` are read in growing prefixes, until one holds 64 KiB
of zeros. An extended one took 2 GiB before.

**Test.** `holes_in_certificate_files_are_not_read`, `holes_in_the_vote_log_are_not_read` and
`holes_in_the_checkpoint_and_the_set_history_are_not_read`. If scans do not skip holes, the first had not ended after 60 s.

**Cost.** Two system calls per scan. [K279](bug-k279-extended-file-memory.md) has since replaced the growing prefixes.
