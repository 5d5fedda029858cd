# K1033: a start discards a vote log that release 0.4.0 has created since the last run

**Found by** a model-made test on real processes. It is a cost of the fix of [K1020](bug-k1020-outdated-vote-logs-fork.md). **It is open.**

**Symptom.** Validators voted under this release, returned to 0.4.0, and there lost `vote-log/` and rejoined. The next start of this release set their current logs aside, and over f of them halted.

**Cause.** Release 0.4.0 does not update `last-vote-log.json`, so the new log looks like the substitute of an earlier outage.

| Option | Verdict, by reading |
|---|---|
| Accept a log without tokens | That is K1020 again for every substitute and original that 0.4.0 has left |
| Mark `directory-history.json` with a field that 0.4.0 drops, and delete the record without it | The first start would rewrite both files before its checks, so a refused start would change them. Not built |

The runbook says to delete `last-vote-log.json` before a return to an earlier release.

**Test.** `test_a_second_upgrade_keeps_the_vote_log_that_release_0_4_0_has_created` is the expected failure.
