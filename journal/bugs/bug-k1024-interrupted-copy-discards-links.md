# K1024: an interrupted copy of a substitute's vote log was not repeated

**Found by** a model-made test on real processes. It is a gap in the fix of [K938](bug-k938-returning-vote-logs-halt.md).

**Symptom.** A start with the returned volume was killed, or an fsync failed, during the copy. The next start discarded the intact links and had to rejoin. Over f of them halted.

**Cause.** The copy first sets the volume's log aside, and is made only to a directory that holds an earlier log.

**Fix.** Both copies first name their destination in `vote-log-links/destination.json`, and a start repeats the copy to that directory. The source is renamed only after `last-vote-log.json` names the copy.

**Test.** `power_loss_during_or_after_the_copy_leaves_the_last_vote`, which used to allow a lost log.

**Cost.** Two fsyncs per copy.
