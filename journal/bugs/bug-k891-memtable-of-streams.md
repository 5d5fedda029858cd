# K891: an index rebuild of stream records took 1.4 GB

**Found by.** A model-made test, which deleted the indexes of 560,000 records with eight new streams each.

**Cause.** A memtable was frozen only by the length of its blocks. In a replay that is 320 MiB, which held four million stream states, and the checkpoint copies them to sort them.

**Fix.** A memtable weighs the larger of its block bytes and 256 bytes per stream. Commits and replays use the same weight, so a crash still leaves less than a replay's interval.
The request keys need no weight, because a request is longer than its key.

**Test.** `many_streams_cause_a_checkpoint_in_commits_and_in_a_rebuild`.

**Cost.** With over one new stream per 256 bytes of blocks, checkpoints are more frequent: three times in that case.

**Measured.** One rebuild of 372 MB of such blocks peaked at 701 MB.
