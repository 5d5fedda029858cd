# K1: a validator voted from a vote log whose age could be proven

**Found by** the model-made review of `vote-log-rollback.md`, whose argument covers only signatures that no answering peer
and no ledger holds. It named three other cases, and each now has a simulated execution.

| Case | Cause | Fix |
|---|---|---|
| The ledger has a batch of a later start | The lane's tip was compared with the new start counter, which the clock had raised | It is compared with the last logged counter. A start logs its own only after that check, so a crash cannot hide the proof |
| The peers have restarted | They kept single votes in memory | They log the highest vote per peer and kind, and copy those at each rotation |
| A second `init` | An empty log claimed that the key had never voted | Each log has a signed identity, which peers sync before they answer. A new log that is shown another identity has lost state |

The review suggested a single-use marker from key generation, or an option for the first start. Keys from OpenSSL have no
marker, a key's backup can hold one, and an option changes the founding. The identity needs none of those, and a founder's
late first start still votes at once. For keys that last ran before this release, the Match in the last seal is the proof.

A reconstruction (D6) disregards single votes, and donors would now show them. The new log therefore lists the donors' copies as accounted for.

**What remains.** A snapshot of the running start escapes if all later votes were in flight, or reached the answering peers
within about 200 ms of their own crash. That is the case of `vote-log-rollback.md`.
`old_log_is_a_state_loss_although_no_peer_holds_a_later_vote` shows it as an expected failure.

**Tests.** The first three in `scripted/rollback.rs` fail without the fix. `late_first_start_is_no_state_loss` guards the founding.

**Cost.** Two new vote-log records, and new fields in the start-up query and answer. The log grows by 115 bytes per received
vote at most: by calculation 7 KB per block with 31 validators. A start's fsync now follows its query, and the first start in a set waits for two more.

**Changed test.** `test_the_package_installs_runs_and_restores_a_validator` required that both recoveries of the runbook leave no vote
log. A second `init` now keeps its new log, so that holds only for `restore`. Both must also record a Rejoin entry.
