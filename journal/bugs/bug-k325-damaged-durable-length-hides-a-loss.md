# K325: a damaged `durable-length` hid the loss of the last certificate

**Found by.** A model-made review of the backup tools, as a lead.

**Symptom.** With both damaged in a backup of 58 entries, `audit verify` printed "All 24 entries are certified history", and it and `restore` exited with 0.
For a data directory, `backup` also exited with 0, and had copied no entry.

**Cause.** The scanner took a missing length for 0, so every block after the last valid certificate counted as unsynced.

**Fix.** It takes the length from the certificate in `tail-copy`, so `restore`, `backup` and `--from` recover all entries. Without that too, any byte after the
last certified block is a loss. A finished backup must have a valid `durable-length`, because its blocks may be missing as well.

**Tests.** `a_finished_backup_needs_its_durable_length`, `tail_copy_shows_the_end_of_a_ledger_without_durable_length` and
`uncertified_bytes_are_a_loss_if_no_file_states_the_synced_length`. All failed before.

**Gap.** A model-made test of this fix also truncated the segment and `certificates`. `read_synced_end` then ignored an intact `tail-copy`, and the
commands reported 0 entries with exit status 0. `read_synced_length` does not depend on the file lengths. Recovery uses it too, with the MAC checked, because a
repeated `backup` from a shorter source stored a lower `durable-length`. Tests: `tail_copy_shows_the_end_of_a_truncated_ledger` and the last case of
`a_shorter_source_does_not_complete_a_backup_that_has_lost_its_end`. Both failed before.

**Cost.** A snapshot of 0.1.0 or 0.2.0 with a torn `durable-length` and unsynced, uncertified bytes is refused. An older, valid `durable-length` is still trusted.
