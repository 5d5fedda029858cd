# Edits of the trade index

## Problem

The pages of the trade index had CRCs. An editor could remove records and recompute them. The honest validator then
signed an incomplete timeline, and was flagged.

## Options

They were compared on paper.

| Option | Verdict |
|---|---|
| Scrub it against the blocks | A pass over 2 TB takes six days, and any query before its end is still evidence |
| File fingerprints, as for the request index | They need a scrub behind them, because a ctime does not show every edit |
| A MAC per page, keyed from the validator's key | Chosen. No unauthenticated record is ever used, and it needs no background work |

Runs are immutable and each has its own key, so a replayed page is a correct one. An editor who has the validator's key
can sign false timelines without the index. The cost is a rebuild after a key rotation. The validator logs the damage and
does not report it to its peers: the index is not history, so there is no reason to leave optimistic mode.
