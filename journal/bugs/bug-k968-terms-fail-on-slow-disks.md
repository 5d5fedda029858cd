# K968: with slow disks under load, nearly every term failed

**Found by.** A model-made test on real processes: with every fsync at 700 ms, gaps of 10 s recurred in BFT mode.

**Cause.** The deadline allowed three times a quorum's sync delay. A batch waits for the leader's previous view, its own proposal and the votes, and under load each of
those syncs also waits for the running one. That is up to six syncs, while the reported duration is often that of one.

**Fix.** In BFT mode a batch's deadline has six times that delay.

| Every fsync, ms; four simulated validators, 80 s | Failed terms before | After | Longest gap after the first 10 s, before, s | After |
|---|---|---|---|---|
| 250 | 5 | 0 | 2.0 | 1.2 |
| 700 | 11 | 1, at the start | 5.4 | 2.1 |
| 1,500 | 6 | 1, at the start | 11.6 | 5.5 or less |

**Test.** `leaders_keep_their_terms_while_all_disks_are_slow`. It was not run again on real processes.

**Cost.** While a quorum's syncs take over 150 ms, a faulty leader can delay a batch by three times that excess longer.

## The pause of an abort

With one of four validators paused, real processes still had gaps of 10 to 18 s. The load simulator charged one fsync per sync, and a real sync has two: of the log and of its mark. With that corrected, it showed 17.4 s.

| Cause | Fix |
|---|---|
| Between two votes, a sync for the peers' votes (D3) or for a measurement (B7) started, and the next vote waited for it. That nearly doubled each step | While work is pending on a disk that was slow twice in a row, those syncs wait |
| A voted block had three times the sync delay, counted from the abort. The handover needs four syncs before its notarization, so it failed, and a draw followed | Blocks and the handover get six times that delay, as batches do |

| Real processes, one run each: longest gap, s | Before | After |
|---|---|---|
| Every fsync at 700 ms: after the pause | 18.4 | Under 7 |
| The same: at the onset of the slow disks, which aborts too | 9.5 | 8.4 |
| Every fsync at 400 ms | 3.2 | 4.95, at an onset that aborted only in this run. Under 4 after the pause |

**The bound.** From an abort to the next commit, in series: the running sync, then the histories, the proposal, the notarize votes and the finalize votes. At an onset, a sync for the peers' votes can add a sixth.

| Step | Why it stays |
|---|---|
| Histories | H2 needs q of them, and one that a restart forgot could contradict a later accept vote |
| Proposal | A proposer that forgot it would sign a second one, which is evidence against an honest validator |
| Notarize, finalize | The two rounds of any BFT commit. Each depends on a quorum's previous one |
| The second fsync of each | The mark tells a torn tail from lost votes ([L3](../torn-sectors.md)) |

So 5 s holds up to about 400 ms per fsync. `abort_on_slow_disks_pauses_commits_for_at_most_five_syncs` is the test, and `commits_resume_within_5_s_of_an_abort_on_slow_disks` the expected failure at 700 ms.

**Cost.** On such a disk, a peer's vote is logged up to three sync delays later, which widens the window of K1 by as much.

**The lead of `old_ledger.toml`.** A switch 2 s after a voter's crash is A1's stall timeout. Commits continue meanwhile by q commit votes, so it is no gap.
