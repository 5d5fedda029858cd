# K106: `get --validator` and `status --validator` failed after a rotation

**Found by.** The model-made test of the commands.

**Symptom.** They called a healthy validator unavailable, and never stored the new set.

**Cause.** They made one call under the old key, and did not repeat a call that had revealed a later set.

**Fix.** `Client::read_from_validator` runs such a call in the retry loop of K87. `status` also uses that loop when no
validator answers.

**Test.** `test_reads_learn_a_set_in_which_some_or_all_keys_are_new` in `clients/python/tests/test_reads.py`.

**Cost.** For a stopped validator they fail after a third of `--timeout-s`, and ask the others for set changes
meanwhile.
