# K87: a client that had missed set changes failed every linearizable read

**Found by.** The model-made governance and operations tests.

**Symptom.** After f + 1 validators had rotated their keys or moved, `export`, `checkpoint get` and `get --linearizable`
failed on every run.

**Cause.** The read ended at the (f + 1)-th error. Failed handshakes are faster than the responses that reveal the new
set, so those were cancelled.

**Fix.** One retry loop per SDK (`read_retries.rs`, `Reader.collect_answers`) serves the reads. After a failure it asks
every known address for set changes, under whichever key answers there: the changes prove themselves. A client now also
recovers when every key is new.

**Test.** `test_reads_learn_a_set_in_which_some_or_all_keys_are_new` in `clients/python/tests/test_reads.py`.

**Cost.** A failed read opens up to two connections per validator, at most once a second per client.
