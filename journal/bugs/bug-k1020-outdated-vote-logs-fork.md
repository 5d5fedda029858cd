# K1020: a quorum resumed from the logs of an earlier outage, and forked the ledger

**Found by** a model-made test on real processes, which only stopped, started, mounted and unmounted.

**Symptom.** Three of four validators had voted in the mount points of `vote-log/` and `ledger/`, and returned to their volumes at a start. At a second outage they resumed from the mount points,
and certified other records at the same positions. Originals that a move had left below the mounts did the same after one outage, also in release 0.4.0.

**Cause.** A start that knew that its last vote was in another directory only warned, because that is also true of a deliberate copy. The [copy through hard links](bug-k938-returning-vote-logs-halt.md)
cannot rename the hidden files, so it left an intact log behind. Before that fix the first return halted.

| Option | Verdict |
|---|---|
| Invalidate the hidden files through their links | A crash, another file system or a move skips it |
| Accept a log whose files are newer than the last vote | It trusts the clock, and every opening writes to the log |
| Accept only a directory that no process has used | A stop between a move and the first vote would lose the log |
| Store the position and the tag of the last vote | Each rotation and conversion of the log would have to update it |
| **A random token per run, in `last-vote-log.json` and beside the log** | Chosen |

**Fix.** `recover_log` treats a log outside the directory of the last vote as lost unless it has the token. A copy of the stopped validator's directory has it. `reconstruct-log` and the empty log of a key
that has never voted are given it. The first vote in another directory is not sent unless the record is durable; a failure of that write used to be a warning.

**Tests.** `test_quorum_never_resumes_from_the_substitutes_of_an_earlier_outage`, `test_validators_use_and_return_to_the_volume_to_which_a_directory_was_moved`,
`substitute_is_outdated_at_the_next_outage` and `copy_is_current_only_until_a_later_process_votes`.

**Cost.** Two fields and one small file, which earlier releases ignore. Four fsyncs before the first vote of each run, unmeasured. A copy of only the `*.log` files to another directory now causes a Rejoin.

**Limits.** The rule needs `last-vote-log.json`, which is absent until the first vote under this release, in a copy of the data directory, and from a restore or a deleted log until the next vote.
A copy that was taken while its validator ran has the token of that run. In those cases only the peers refute an old log (D3).
