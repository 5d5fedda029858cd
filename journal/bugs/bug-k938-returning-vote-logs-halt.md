# K938: over f returning vote logs stopped all commits

**Found by.** A model-made test on real processes. Release 0.4.0 fails too.

**Symptom.** Two of four validators restarted, one after the other, without their `vote-log/` volumes, and rejoined. When both volumes were mounted, both discarded their logs, and nothing committed.

**Cause.** The returned log lacks the votes on the substitute, and the recovery made that a state loss, although the process still had the substitute's descriptor.

**Fix.** If [the last vote](bug-k929-hidden-substitute-completes-rotation.md) is in the substitute, its files are copied through that descriptor, the newest first. The test for this process's last vote still follows.

**K969, a gap in that fix,** which a model-made test found. The volume's old sync mark stayed, and lost the copy if it was torn, or named a longer version of the same file at a second return.
The mark is now copied too. The substitute's files are then renamed, because they would be an older copy of the log at the next outage.

**Test.** `test_logs_that_return_to_over_f_validators_after_their_rejoins_keep_the_later_votes`.

**Cost.** One copy of the log at the return.

## A restart between the outage and the mount

A process that started after the mount could not read below the mount point. It found the volume's outdated log and had to rejoin, so over f such validators stopped all commits.

| Option | Verdict |
|---|---|
| Refuse to start on an empty mount point | Every lost disk would wait for its operator |
| Open the hidden directory with `open_tree` or `open_by_handle_at` | Both need privileges |
| Write the substitute's log to another path | Every tool and runbook names `vote-log/` |
| Copy the log aside at a stop | It misses a crash |
| **Keep hard links to the substitute's files in `vote-log-links/`** | Chosen |

**Fix.** `storage/substitute_log.rs` creates the links if `vote-log/` is not the directory of the last vote. The log's thread renews or removes them at its start and after each rotation, before it reports a sync.
A start copies the linked log to `vote-log/` only if all of these hold, and otherwise behaves as before:

- `vote-log/` holds a log, and is not the directory of the last vote. So a deleted log or a restore still causes a Rejoin.
- The links are those of the directory of the last vote, and form an intact log.
- They were written after the files of `vote-log/`. The data volume may be back from a snapshot.

Both copies now record their directory as that of the last vote at once, so a crash before the next vote changes nothing.

**Tests.** `test_over_f_validators_that_restart_with_their_returned_logs_vote`, the former expected failure, now also with a kill. In `substitute_log/tests.rs`,
`power_loss_during_or_after_the_copy_leaves_the_last_vote` fails each write, fsync and rename of both copies.

**Cost.** Five fsyncs per rotation of the log, unmeasured, and only in a substitute. A directory that replaces a lost one on the data volume counts as a substitute for good.

## What stays open

A mount point on another file system than the data directory has no links, so over f such validators that restart with their volumes halt.
`test_over_f_validators_whose_mount_points_are_on_another_file_system_vote_after_a_restart` is the expected failure. It also runs the runbook's remedy.

| Option | Verdict, by reading |
|---|---|
| Keep the links beside the mount point | That is outside the data directory, and a service may not write there |
| Write each record to the data directory too | It doubles the fsyncs of every vote, and a deliberate move looks like a substitute for good |
| Vote from the volume's log | It lacks the later votes. A rule as weak forked the ledger in [K1020](bug-k1020-outdated-vote-logs-fork.md) |

The links are also stale or absent from a `reconstruct-log`, an interrupted `replace-storage-secret` or a kill during their renewal until the next start without the volume.
A `ledger/` is not copied, because the peers have its blocks unless a quorum has hidden them at once. No test shows these cases, and the runbook covers them.
