# Ledger time and a fast clock

## Problem

R5 let a proposer put the timestamp 10 s ahead of the voters' clocks, and a timestamp never decreases. One
sequencer with a wrong clock therefore expired every request with a lifetime below 10 s.

## Options

| Option | Verdict |
|---|---|
| A tighter bound on each voter's own clock | Honest clocks may be 10 s apart, so an honest quorum could refuse every proposer. |
| The median of timestamps in the parent's votes | Votes would differ per signer, which breaks certificates with one body, and an idle ledger's time would be stale. |
| Order statistics of the clocks that heartbeats report | Chosen. It adds 8 bytes per heartbeat. |

A proposer stays within 0.5 s of the (f + 1)-th slowest clock, and a voter accepts up to 2 s beyond the
(f + 1)-th fastest. Liars can push the first up to the median of the honest clocks and the second down to it, so
no honest voter refuses an honest proposer. A wrong clock now moves ledger time by 0.5 s, and a Byzantine
proposer by 2 s beyond the fastest honest clock. Without a quorum of readings only the 10 s bound applies.

The lower bound is still 10 s behind the voter's clock. It must cover a block's delivery, and a late timestamp
expires nothing.
