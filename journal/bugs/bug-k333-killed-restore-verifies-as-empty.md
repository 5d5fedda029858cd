# K333: the directory of a killed first restore verified as an empty ledger

**Found by.** The model-made operator test.

**Symptom.** `audit verify`, `--from` and `backup` reported 0 entries, with exit status 0.

**Cause.** `has_ledger_files` took any file for a ledger, also that of the space check.

**Fix.** Only the names of a ledger's own files count.

**Test.** `no_reader_accepts_the_directory_of_a_failed_first_restore`.

**Cost.** None.
