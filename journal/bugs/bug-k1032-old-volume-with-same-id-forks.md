# K1032: the old volume of a block-level move passed for the current one

**Found by** a model-made test on real processes. It is a gap in the fix of [K1020](bug-k1020-outdated-vote-logs-fork.md).

**Symptom.** Three of four validators moved their volumes by a block-level copy, voted, and later started with the old volumes. They certified other records at the same positions.

**Cause.** The tokens were compared only if the directory's id differed. A block-level copy keeps it, and so do the roots of file systems without creation times.

**Fix.** Tokens now increase by a random step. With an equal id, a log whose tokens are all smaller than the recorded one is lost. A greater token shows an old record, and loses nothing.

**K1042 and K1043,** which a model-made test found in that fix. A token continued only from `last-vote-log.json`, so it restarted at 0 in a copy of the data directory, and went back with its snapshot.
A return to the other data volume then discarded the current log, and an old log volume had the greater token and forked the ledger. A token now exceeds the recorded one, those beside the log, and the Unix time.
Only if both files are lost does the order depend on the clock. `token_increases_after_the_loss_of_either_file_or_both` covers that.

**Test.** `log_with_the_same_directory_id_is_outdated_only_with_an_earlier_token`.

**Cost.** One more small read per start.

**Limit.** With an equal id, a missing or invalid token file refutes nothing, so that its loss costs no log. A volume that was copied before the first vote under this release is therefore accepted.
