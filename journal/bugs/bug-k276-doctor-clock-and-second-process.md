# K276: `doctor` missed a very wrong clock and a key that runs twice

**Found by.** The model-made operations test.

**Symptom.** With a clock 2 h wrong it said that no peer answered. On a running copy of a running data directory it
exited with 0.

**Cause.** Peers refuse the token of such a clock, so no status carried their time. Nothing tied the answering process
to the checked directory.

**Fix.** It takes the peer's time from the refusal. The status has `directory_id`, a hash of the boot id and the
directory's inode, which `doctor` compares. A block-level copy that is mounted on the same machine has the same id.

**Test.** `test_doctor_measures_a_clock_whose_tokens_are_refused` and
`test_doctor_finds_that_another_directory_answers_for_a_locked_copy`, which fail without the fix. The script and its
control pass.

**Cost.** One more field in the status.
