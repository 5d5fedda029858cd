# How soon a client leaves its validator

## Problem

A paused sequencer's own clients were the tail of its failure. A censor held a request for 4 s, and two tests had been relaxed to allow
that (`credit-and-waiting.md`). In a lasting overload a generator used up 20,000 file descriptors.

## A silent validator

The figures are simulated, on `world`, for the 5 s around the pause. The rows include the changes of the next section.

| Run | Before, ms | After, ms |
|---|---|---|
| 10,000 tx/s; all clients, p99 / max | 1,148 / 1,482 | 1,147 / 1,446 |
| The same; the sequencer's clients, p50 / p99 | 471 / 1,437 | 389 / 1,413 |
| 40,000 tx/s, the busiest validator pauses too; p99 / max. The core also changed | 1,561 / 1,973 | 1,449 / 1,659 |

Hints came from the nearest quarter of the validators, which for New York includes London. A failover takes four round trips, and
every later request one. Hints now stay within 25 ms of the nearest peer. A ping follows a reply after 200 ms if an old request is pending.

**We expected that to remove the tail, and it did not.** A trace shows the clients resending 0.50 to 0.74 s after the pause, with no
wait for credit. The first BFT block is certified at 1.13 s, and holds only what reached a lane by 0.52 s. The next
certificates come at 1.445 s, for every member. So the tail is the distance between those blocks.

## A censor

| Change | Why |
|---|---|
| The first hedge after 1.9 s, not 2.55; after 3.1 s while certificates arrive | The backlog of a mode switch is late, but advances |
| No survey if the suspect delivered nothing while a hedge committed | An honest validator under overload delivers |
| No hedge for a wait for credit | Nothing was uploaded, so the survey alone decides |
| Intervals grow with the wait, for hedges and probes | It replaces the hedge budget, and has no state |
| One unused stream stays open, not all for 40 s | We assume that those held the descriptors; that run was not repeated |

In the model a censor now holds a request for 2.9 s, and the tests have their limits of 3 and 5 s again. With nine accomplices, 2.9% of
its own member's requests exceed 5 s, and the worst takes 11 s. A bound for all needs f + 1 hedges within 4 s, and a client cannot tell
that case from a stall, in which 2,000 clients would make 22,000 handshakes.

Seven simulated validators with 450 clients, stalled for 1.7, 2.7 and 4.7 s, showed no storm. The highest latency was 2.4, 4.8 and
10.4 s, against 2.1, 4.8 and 9.2 before. From 14 s after the start of the longest stall, the p99 was 1.3 s against 3.1.

## Deletions that we measured

One simulated run each.

| Without | Result | Kept |
|---|---|---|
| The window's measured rate | Four validators on one core: 3,021 tx/s against 4,924 | Yes |
| Revocation by a late API thread | 2,245 tx/s | Yes |
| The exemption of a pause's backlog | After a stall of 2 s: twice the control messages, and a highest latency of 2.5 s against 2.2 | Yes |
| The slow fall of the demand estimate | After that stall, a p99 of 2,189 ms against 1,955; for calm documents 319 against 285 | Yes |
| Timeouts that double after three changes | No difference | Yes: it is for a client's own slow link, which the simulator lacks |

Avoidance, both pauses and the validity of an overload now share one backoff type. No whole mechanism could be deleted.
