# Model-made review of the policy rules

A model that wrote none of the code read the policy at 381f3ed: `flow`, `fetcher`, `lane`, `peers` and `optimistic` in
`crates/consensus`, and most of `validator` and `bft`. Of `crates/flow` and the transport it read only the module
comments and constants, for the count below. Findings 2 to 8 come from reading alone; the review reproduced none.

## Findings

It found no panic, no loop that spins and no safety fault. `consensus/tests/peer_input.rs` now gives one core extreme
heartbeats, round trips, relay sets and fetches, at n = 4, 31 and 256 and from 1 Mbit/s, with overflow checks on.
No batch that a vote vouches for can be evicted: a vote needs a built block, and a build protects its batches.

| | Finding | Result |
|---|---|---|
| 1 | That protection never ended. Batches of a failed proposal, and all batches in the vote log at a restart, stayed until the lane committed past them. With 1,024 empty batches of a high incarnation, a faulty owner filled a voter's reserve permanently. That voter could build no later block with the lane, so f silent validators left no quorum | Fixed: a full lane protects only the batches of blocks that can still commit. Two tests fail without the fix. No test had asserted anything about eviction |
| 2 | Between two commits the reserve can still be filled by a built block that fails. Voters accept any number of batches per lane, although honest leaders propose at most 64 | Fixed: a full reserve still takes 1 MiB/s for the block that is being resolved, twice an open view's proposal. A limit per block would not help, because blocks are pipelined |
| 3 | A relay forwards before it admits or deduplicates a batch. An owner can replay one batch with 30 recipients, outside any grant, and three owners can use every relay's spare uplink | Fixed in cf04b70: a relay forwards only what its lane has just admitted |
| 4 | A leader fetches a missing available batch in the background, which no holder answers while its uplink is busy. An owner that skips only the leader then has it replaced after one deadline | Fixed by 9febf3b: the leader is always answered |
| 5 | The unloaded round trip is a minimum over 4.8 s under load. A longer queue raises the deadline, to at most 4 s, and hides itself from pacing | Open, and now specified |
| 6 | Each peer may announce 1,024 invented ids per lane, and `select_tip` visits them all. Ten peers make 317,000 slots at n = 31; 85 make 22 million at n = 256 | Fixed: f + 1 peers share the 1,024, which leaves 29,000 and 240,000 |
| 7 | A build's backlog counts from the block's arrival, so a leader that delays the data lowers the voters' grants | Fixed: the wait for data does not count ([send-windows.md](send-windows.md)) |
| 8 | The lowest fetch budget is 1 MiB/s per peer, so ten peers can take more than half of an uplink below 170 Mbit/s | Fixed: no floor, and a peer may use what the others leave |

docs/protocol.md differed from the code in five places, now corrected: findings 4, 5 and 8; a client also leaves its
validator under overload; and a receiver's limit also follows its own grant.

## Adaptive mechanisms

The target was at most 10, of 29 before. **It is missed.** The earlier count's list is not recorded, so the equal totals
below are no comparison. Here a mechanism is one rule that changes a rate, timeout or route from what it observes.
A group holds the mechanisms with one purpose.

| Group | Mechanisms | Count |
|---|---|---|
| Rates (F3) | Processor estimate; uplink estimate; grants with the growth limit and the lane's window | 3 |
| Credit (F1) | Congestion and grants; the admission window; the demand estimate | 3 |
| Client failover (F2) | Hedges with their budget and survey; silence probes; avoidance and backoff | 3 |
| Relays (F7) | Routes with their penalties; forwarding quotas | 2 |
| Pacing (F8) | The pacing interval; the verifier's pause | 2 |
| Verification (L4) | Statements and the choice of verifiers | 1 |
| Ordering (F6) | The limit on unavailable bytes, with late lanes' penalties | 1 |
| Missing data (F4, F6) | Fetch timeouts and fan-out; answer budgets; unsubscribing | 3 |
| Timeouts (F5, B7) | The deadline; the clock that stops; doubling after f views; doubling after premature timeouts | 4 |
| Transport | Parity; the circuit breaker; delayed copies of small chunks; the MTU probe | 4 |
| Leaders and modes (B5, S4, S5) | Skipped leaders; switch backoff; the choice of sequencer | 3 |

That is 29 mechanisms in 11 groups. The coupling did fall: the pacing interval is read at 12 sites in 8 files, against
37 in 20, and no failure timeout reads it.

Since then the uplink estimate, the growth limit, the wait for statements, the late lanes' doubling, the hedge budget and the delayed
copies were deleted. Send windows, upload pacing, holder penalties, refused lanes and slack were added. We did not recount, and the
limit is still far away.

## Rules that were changed or not built

| Rule | Design | Code |
|---|---|---|
| F2 | A client leaves only if f + 1 deny an overload | It also leaves 3 s after a hedge wins, because colluders can cause a real overload |
| F3 | A member's share counts across lanes | Not built: grants are per lane, and a lane's own member keeps half of it |
| F3 | The reservation is always granted | It is where the estimate starts. A backlog takes grants below it |
| F3 | Above the reservation, the lowest grant binds | It binds down to half of the quorum's grant |
| F5 | One deadline with no exemptions | Beyond 512 KiB per lane it counts only for batches that all healthy validators hold. Step timeouts and their doubling after premature timeouts remain |
| F6 | f + 1 holders at the first timeout | A neighbor, the leader, then three ([withheld-batches.md](withheld-batches.md)). f + 1 copies filled the link |
| F6 | At most 4 MB ordered and unavailable; no available batch is left out | 4 MiB or one round trip of traffic. Beyond it, 512 KiB per lane that active voters lack |
| F7 | About three copies, to relays in rotation | At least four, chosen per batch by detour, queue and quota |
| F8 | Fixed intervals, and no other stage pauses | Intervals grow to 100 ms with queueing. The verifier pauses up to 6 ms, and the core up to 2 ms |
