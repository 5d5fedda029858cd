# K57: one fast clock and a short partition put ledger time 8 s ahead

**Found by** the model-made core test.

**Cause.** A validator that heard no quorum had no range of clocks. The proposer and the voters then omitted their limits.

**Fix.** Without a live quorum the range comes from the last report of every peer, advanced by the monotonic clock. A voter
that has never had a quorum's reports waits.

**Tests.** The two in `scripted/ledger_time.rs`, for the proposer and for the voter, fail without the fix.

**Cost.** None.
