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

## A step on a quorum

Those rules assume at most f wrong clocks, but members share time servers. When three of four clocks stepped an hour ahead for one
block, every request expired for an hour. The damage is asymmetric: a slow ledger time heals with the next block, a fast one never.

| Option | Verdict |
|---|---|
| Limit a block's timestamp to its parent's plus a constant | An idle or stopped ledger would need many blocks to reach the present, and a busy one passes any such limit in seconds. |
| Let ledger time go back | A proven "expired" could then commit, and its retry under a new id would be a duplicate. |
| Apply a step once it has lasted for some minutes | It only delays the damage: a wrong time server usually stays wrong for longer. |
| Apply a step that a committed timestamp confirms | The first design. If over f validators were slow and are corrected, nothing commits, so nothing confirms. |
| Follow the boot clock; apply a step that f + 1 validators' filtered clocks confirm, and otherwise slew at 1% | Chosen, in the driver. It needs no blocks, so idle ledgers and replicas are covered. |

By calculation, a step of any size costs 36 s of lead per hour that it lasts, so requests with the default lifetime survive 8 hours
of an unanswered alert. A test steps all four clocks by a year and restarts the validators; ledger time stays within 5 s.

The price: if nearly all validators were slow and are corrected together, timestamps stay late until f + 1 operators confirm the step.
No rule can tell that from a wrong step. Nor can one tell a reboot with a wrong clock from a long outage, so a boot trusts the
system clock. For that case `ledger_time_offset_s` lets time advance again, at the price of a known offset in every later timestamp.

The filter also absorbs the benchmark's injected forward skews of over 5 s. Fast clocks inside the core remain in the simulator.

An SDK ignored "expired" until its own clock agreed, so a slow client timed out. Now f + 1 such claims start the usual proof of absence.
