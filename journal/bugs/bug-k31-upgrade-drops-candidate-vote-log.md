# K31: the upgrade lost a waiting validator's vote log

**Found by.** The model-made governance test.

**Symptom.** A validator that 0.1.0 had initialized with `--join` had to rejoin at its seal. With one other validator
down, the ledger halted.

**Cause.** A follower did not convert its log, but its scrub wrote the marker that forbids a later conversion.

**Fix.** Every start converts the log, a follower's too. If the log belongs to a set that is not known yet, neither the
start nor the scrub writes the marker. Directories in which bf8be8d has already written it are converted as well, while
the key is in no known set.

**Test.** `follower_converts_its_released_vote_log_at_its_start`, which fails with bf8be8d.

**Cost.** A replica or waiting validator reads its empty log at each start.
