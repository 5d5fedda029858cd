# K279: an extended checkpoint or set history took up to 2 GiB at a start

**Found by.** A model-made review of K208's fix.

**Symptom.** A file that was extended with other bytes than zeros took its length in memory.

**Cause.** Both were read whole before any check, and valid ones have no small limit.

**Fix.** A long one is first checked as a stream: a checkpoint of over 4 MiB by its MAC, and a `validator-sets.json` of over 48 MiB by its changes, of which
each valid one allows 4 MiB more. The commands and the Rust SDK share the latter check. The other files of `ledger/` are read in parts
or have small limits.

**Test.** `an_extended_file_is_reported_and_not_read_into_memory`. `an_authentic_file_of_several_reads_is_accepted` and
`a_long_set_history_is_read_if_its_valid_changes_explain_its_length` cover valid files.

A first threshold of 4 MiB refused the padded file of `test_set_history.py`.

**Cost.** Such a file is read and verified twice.
