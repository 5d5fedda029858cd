# K47: a restored or upgraded follower reported tampering

**Found by.** The model-made operations test.

**Symptom.** 30 s after its start, a follower recorded `vote-log-version` as damaged.

**Cause.** Only a voting start wrote that file, and the scrub took its absence for an edit.

**Fix.** Every start writes it (`bug-k31-upgrade-drops-candidate-vote-log.md`), and the scrub expects it only if it
existed after the start.

**Test.** `restored_follower_has_every_file_that_its_scrub_expects` and the test of K31. Both fail with bf8be8d.

**Cost.** None.
