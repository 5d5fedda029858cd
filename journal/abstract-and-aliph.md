# What the design takes from Abstract and Aliph, and where it departs

## Problem

The ledger needs a cheap protocol in calm hours, a full BFT protocol when a validator misbehaves,
and a handover that loses, duplicates and reorders nothing with tens of thousands of requests in
flight. The Abstract/Aliph line of work ("The Next 700 BFT Protocols", Guerraoui et al.) is the
starting point. A search for the paper's text found only surveys that cite it, so the account of it
below comes from the project's initial design and from memory, not from a fresh reading.

## What we take

- **An instance may abort.** A protocol that may give up can be simple. Optimistic mode has no view
  change, no leader election and no wait for availability.
- **Three properties are the whole contract** between instances: commit order, abort order and init
  order. They are the invariants of the simulator and of the model check, and they are why
  `optimistic/` and `bft/` do not import each other. Both sit behind the `Instance` trait and commit
  through `chain/`.
- **Abort histories.** A replica stops for good in the instance and signs what it has. The next
  instance starts from a function of a quorum of those.
- **The unanimous fast path.** If every replica has accepted a block, f + 1 of any 2f + 1 histories
  contain it.
- **A full BFT protocol as the backup**, which also settles which of several valid init histories wins.

## Where we depart

| Aliph | Here | Why |
|---|---|---|
| Histories hold requests | Histories hold at most 256 headers; requests stay in lanes | 40,000 tx/s for one second is 29 MB per history, times 21. Ours is under 50 KB at any load, and no client resends. |
| Only unanimity commits | q commit votes also commit | On the `world` topology with 0.1% loss, a link is stalled a few percent of the time and a validator has 30. With unanimity alone, every stall is tail latency, and a slow validator is a switch. The propagation floor is also lower: 241 ms against 273 ms at the median. The price is a prepare certificate in each history, and H2's starting block. |
| A client panics and forces the switch | f + 1 validators complain with one cause | 2,000 member systems are not all trustworthy. |
| The client carries the init history to the next instance | The handover is a block of the BFT epoch | Validators agree on one init history by the same rule as on any block, and auditors see it in the ledger. |
| The backup commits k requests, then switches back | A committed seal with a signed check of every ledger | A damaged or lagging validator must keep the system in BFT mode. The backoff is per validator and derived from the ledger. |
| MACs | Signatures | A certificate must verify offline, years later. |
| Three instances (Quorum, Chain, Backup) | Two | Chain buys throughput by spreading the leader's bandwidth. Lanes do that in both modes, without 31 hops of latency. |
