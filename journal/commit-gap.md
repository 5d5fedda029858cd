# What counts as progress

## Problem

`sequencer_failure.toml` reported a longest commit gap of 0.24 s, although the abort alone came 0.78 s after the
sequencer was paused. Both checkers took the first certificate of *any* position for progress. Certificates of blocks that
committed before a halt keep arriving after it, from distant validators and through failover, and each one cut the gap in
two. Enough of them would have hidden a halt of any length. The two checkers share no code, but they were written from
one sentence of the documentation, so they shared its mistake. **Every gap measured up to 9913da4 is a lower bound.**

## Options

| Measure | Result |
|---|---|
| A certificate for a new highest position | Chosen for `max_commit_gap_s`. Late certificates in ascending order still pass it, and so does a leader that commits one old request per second |
| A certificate under a new highest head | Stricter, but it reports the delivery of one large block as a halt |
| A block timestamp after the fault | Trusts the clocks that `clock_skew` falsifies |
| *Every* request sent after a fault commits in 5 s | Not promised. It fails for clients that are cut off with their site, for the backlog of an outage, and under any overload |
| *Some* request sent after a fault commits in 5 s | Chosen as a second check, `max_resume_time_s`. Such a certificate cannot predate the fault |
| The same at every instant | A burst of over five times the capacity would fail with no fault |

The generator is open loop, so "sent" means handed to the SDK. If every member has a long queue, no new request can commit
in 5 s although the ledger runs at full speed. A request therefore does not start the clock while its member waits for one
that was already 1 s old at the fault. The exemption is by member, because a lightly loaded member must not wait for
the others, and it is fixed at the fault, so a halt cannot excuse itself by the queue that it causes. A fault in the first
second of an overload of over five times the capacity, at all members, can still be reported wrongly. We accept that
error, because it is on the strict side.

## Preloaded entries

The Rust checker indexed only the entries above `preloaded_entry_count`, so the correct certificate for a retry of an older one
was a violation, and recording it twice would not have been found as such. It now also indexes each preloaded entry whose key some
client sent. Indexing all would take over 10 GB for the 100 million entries of `catch_up_50gb.toml`, by calculation.

## Measured

Seven validators on `seven.toml` at 500 tx/s, with 100 MB preloaded, replays, and a pause of the sequencer. One run each, on a busy machine.

| Validators | Checker | Commit gap | Resume time | Violations |
|---|---|---|---|---|
| 9913da4 | Rust, 9913da4 | 0.08 s | | 472, all false |
| The same history | Python, corrected | 0.67 s | 0.93 s | None |
| 1328f4b | Both, corrected | 0.70 s | 0.94 s | None |
