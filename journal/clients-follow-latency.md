# Clients follow latency

The design, the tests and the measurements are model-made. Latency is p99 in ms unless it says otherwise.

## Problem

A client left its validator only when that had failed, or had held a request for 2 to 3 s and f + 1 others denied an overload. A validator at half speed
delivers, late, so its clients stayed while its neighbor was idle ([limits of 0.5](limits-of-0.5.md)). `slow_ingress.toml` had 2,412 at half speed and 4,582 at a
quarter. `busy_member.toml` showed no problem in the simulator (363).

The client also counted its own lack of processors as its validator's silence. A load generator with a fifth of its processors got 16% of its rate certified.

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| Hedge sooner, after 500 ms | A client cannot tell a slow validator from a mode switch, and 2,000 handshakes at each switch [once collapsed the cluster](credit-and-waiting.md). Under overload a single hedge always wins, because it has a share of its own in the other lane |
| Race a copy of the newest request at intervals | It reorders records in a healthy cluster. In ordered mode the copy is skipped, and the skip refuses the original too |
| Move on trial, and measure there | In a slower mode every client would move and return |
| Each validator's latency in its heartbeats | The cheapest, and the right place once control traffic is one status message. It changes the validator protocol. `PeerLatencies` takes reports from any source |
| **Validators ask their peers' API and redirect; clients compare what they measure with reported latencies** | One validator asks for all its clients, and only it sees that blocks commit while its own requests wait. No request is duplicated for a measurement |

| Choice | Reason |
|---|---|
| A validator's delay is the age of its oldest request | A latency is known only at the end of the wait, and stays high after a stall |
| An answer meets the lower of the present delay and that of its query | Otherwise the start or the end of a stall looks like a slow validator |
| A reported latency is the highest of a second | Peers with few requests would look fast while a busy validator drains a stall's backlog |
| The stream stays open, and carries the recall | The validator sets the pace of the return, and no client polls it |
| The client uses means of windows | With a minimum, one fast certificate a second would keep it |
| A late timer counts as time in which the client did not run | It needs no tick. Each late wake-up still counts 25 ms, so a dead validator is left |

The survey is deleted, with its three stages of suspicion. Hedges stay: only they show a validator that drops single requests.

## What failed

| First version | Result | Change |
|---|---|---|
| Two of the five nearest peers suffice for a redirect | With `leader_only.toml` at peak load, colluders caused a stall and then looked faster. They drew the busiest members' clients, and requests waited **7.3 to 9.4 s**, against 2.0 s before | f + 1 peers must be faster. A client's own move needs two reports in a row |
| A redirected client waits for its recall | The same runs. After the first change the worst was still 5.0 s, through a chain of validators | A late request goes home, by its whole age: 2.3 to 4.0 s |
| The means of the last two windows decide | After `link_overload.toml`, clients with one request in 20 s left idle validators for an overload that had ended. The last phase had 277, against 186 | A request must be slow now: 186, and no client moves |
| Every search starts with the home validator's names | In the model, a client visited all the accomplices in turn | The names end after two failed targets |
| Distant peers are asked once two neighbors are clearly faster | The confirmation added 200 ms to each redirect | They are asked from a difference of 100 ms |
| The share is 1 - (their latency / the delay)², then cubed | At a quarter speed 2 of 32 streams stayed for 1.4 s more, and were the member's whole tail | All streams from twice the latency |
| Admitted requests stay at a validator that refuses as not ready | A slow validator that has fallen behind refuses. Its old requests then sent their clients home again and again, for 4 s | They are resent at 600 ms, and only a request that the new validator holds sends a client home |

We expected the client's comparison to make a faulty validator's report harmless. It does not: under an overload only faulty validators claim room, so a search that
takes the first offer ends at one. The survey had excluded that, and the validator's f + 1 now does for redirects. For a client's own search it is a probability of about 1/9 per attempt.

## Results

`slow_ingress.toml` on real processes, on one machine with 32 hardware threads and tmpfs. The builds alternated, and every history passed its check. **This is the first version,
before every change in the table above,** on the consensus core of 0.5.0. The final one has run only in the simulator, whose test is `crates/simulator/tests/load/slow_ingress.rs`.

| Phase | Before, three runs | After, three runs |
|---|---|---|
| Calm | 411; 409; 412 | 408; 408; 409 |
| Half speed | 2,412; 2,034; 2,808 | 630; 682; 686 |
| A quarter speed | 4,582; 3,890; 6,012 | 478; 473; 509 |
| The busiest member at half speed | 3,779; 2,580; 4,334 | 674; 713; 767 |
| Recovered | 707; 605; 938 | 397; 401; 403 |

Simulated, one run each. The core and the simulator's model changed between the columns.

| Workload | 0.5.0 | First version | Final |
|---|---|---|---|
| `slow_ingress.toml`, half speed; a quarter | 381; 2,730 | 380; 548 | 722; 453 |
| `slow_validator.toml` on 16 validators at 20,000 tx/s, with a constant delay of 300 ms | 3,334 | 1,086 | 1,110 |
| `link_overload.toml`: goodput in tx/s; the last phase | 15,164; 186 | 15,172; 277 | 15,171; 186 |
| `sequencer_failure.toml`, the first 5 s | 1,298 | 1,280 | Not run |

A load generator with 1,900 clients, 20,000 tx/s and four validators used 2.0 cores. We then pinned its load threads to one processor, beside busy loops. These are single runs of the first version on a busy machine.

| It got | Certified meanwhile, before | After |
|---|---|---|
| 0.97 cores | 98%, at 2,236 | 99%, at 1,150 |
| 0.39 cores | 16% | 35% |

It finished in all four. Half of its processors was no hard case, because it batches more when it is late. Stopping the whole process for half of the time caused no collapse either: 60% before.

## Limits

- A slow validator that does not redirect keeps its clients for 2 to 4 s, and can keep them for good at up to 600 ms. The second of the requirement holds for honest ones.
- A redirect exposes an honest member's requests to faulty validators. With `leader_only.toml` the longest wait rose from 2.0 s to up to 4.0 s.
- The backlog that moves makes the cluster report an overload for a few hundred ms. That delays the redirect of the remaining streams by up to 0.5 s.
- The hints that follow a failure can still name one validator. Its protection is that it redirects guests once it is full.
- Callers over HTTP or without credit get no redirect.
