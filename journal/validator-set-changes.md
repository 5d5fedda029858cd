# Changing the validator set

## Problem

Members must add, remove and rotate validators under load, with no process restart. Every module of
the core, the transport and the API held vectors indexed by validator, sized once from the genesis file.

## Options

| Option | Cost | Decision |
|---|---|---|
| A mutable committee in every module | Every per-validator vector, queue and timer needs a resize rule, on the hot path, for an event that happens a few times a year | Rejected without building it |
| Stable indexes with holes | Quorum arithmetic, certificates and every outside verifier must skip holes | Rejected |
| One instance per set, rebuilt in process from its disk | A pause, and closed client connections. It reuses the restart path that the fault tests already cover | Chosen, and replaced in 0.4.0 (`live-set-change.md`) |

The state after the seal keeps the outgoing set's indexes, and only the next instance renumbers it.
The first draft renumbered in `apply_block`, where the old core would have indexed a shorter vector
while the seal was still uncommitted.

## How a new validator proves that it has caught up

A Match as a consensus message would need the transport to admit a peer outside the set. As a ledger
entry it needs nothing from consensus, and whether a change is due becomes a pure function of the
ledger. The candidate downloads blocks with the ordinary catch-up protocol, tunneled through the API.
The same *follower* serves a validator that was down during a change, whose index and pinned keys may
be out of date.

## Smaller decisions

- A governance abort uses f + 1 complaints of a new cause. A new kind of abort certificate would have
  had to carry a commit certificate and a Merkle path, for one saved message delay.
- An optimistic epoch ignores the validators that were suspended *at its seal*. With the current
  registry, two honest validators at different heights could disagree about one fault report.
- Reinstatement clears a flag through the next seal, not by itself, so the validator must first serve
  the disputed ranges (S2).
- A registration carries a proof of possession. Otherwise a member with a faulty validator could
  register each new key of another member first, for ever.
- A block evaluates at most 32 governance entries per signer. One lane's quota holds about 25,000
  entries with a wrong proof, each of which costs a signature verification on the ledger thread.
- Stored certificates have a fixed record size. Room for 256 signers would cost 1.6% of the ledger's
  size, against 0.4% for 64, so a ledger can grow to 64 validators or twice its founding number.

## What the tests found

The system test passed at its first run, and the simulator's first 120 seeds did not. A new set's first
log file kept the seal's certificate. After a removal its signer indexes were out of range, so every
validator would have found its log damaged at its next restart, all at once.

A key rotation at 31 validators and 40,000 tx/s lost no record, but the saturated machine had no capacity
to drain the backlog ([figures](figures-of-earlier-releases.md#validator-key-rotation)). The run does not separate
the cost of reconnecting 2,000 clients from that of BFT mode.
