# K1060: a vote token decreased after a fast clock and a restore

**Found by** reading, as a lead of [K1045](bug-k1045-old-record-discards-moved-log.md), and shown by a model-made test of the files. No fork was run on real processes.

**Symptom.** A run with a clock that is ahead stores a large token. After a restore, the next token had only the corrected clock as its lower bound. An old block-level copy of the log's volume then had the greater token,
and passed for the current log. That is the state from which [K1032](bug-k1032-old-volume-with-same-id-forks.md) forked the ledger.

**Cause.** `restore` deleted `last-vote-log.json`, and a start without a log emptied it. In a copy of the data directory its token was ignored too, so there any old log passed.

**Fix.** Both now leave a file with only the token. That token bounds the next one, and exposes a log with lower tokens, also in a copy of the data directory.

**Tests.** `log_from_before_its_loss_is_outdated_although_its_clock_was_ahead`, `old_log_in_the_current_data_directory_is_lost_and_not_refused`.

**Limit.** If the data directory and the log are both lost, only the clock or a [run counter](../run-counter.md) orders the tokens.
