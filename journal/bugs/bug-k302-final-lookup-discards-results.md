# K302: a failure of the final look-up discarded the results of a recorded file

**Found by.** The model-made test of the fixes of K36, as a lead.

**Symptom.** Every row was certified, but the command exited with 1 and wrote no results file.

**Cause.** An error in the search for duplicate records, as in an outage, counted as an error of the submission.

**Fix.** The command prints a warning, and reports the duplicates that its earlier look-up found.

**Test.** `test_a_failure_of_the_final_lookup_keeps_the_results`, which failed before. It makes the look-up fail by a change of the file.

**Cost.** After that warning, only a rerun names a row that a converted copy recorded again during the run.
