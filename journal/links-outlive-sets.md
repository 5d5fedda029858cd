# Links outlive validator sets

**Problem.** A transport belonged to one validator set. Every change closed 90 connections per validator, peers in different sets refused each other,
and nobody dialed a candidate. That caused K139, K297 and K311, and a part of the pause at each rotation.

## What a link joins

| Option | Outcome |
|---|---|
| One connection per member, on which a rotating validator proves its next key | Not built. A thief of the old key holds such a connection too, so each frame would need the key under which it was sent, and the buffers of a session would mix both |
| **One link per pair of keys** | TLS is the only authentication. Retiring a key drops whole links. A rotation doubles that validator's connections until the seal, and its new TCP connections start cold |

Senders name a `MemberId`, and receivers get the key, because a candidate has no id and a queued frame of a retired key must not count for its successor.
The core, and not the transport, tags frames with their set: it alone knows which frames of a neighboring set are still useful.

The three channels still have a TCP connection each. One connection would save two handshakes, which run in parallel anyway, and would put votes behind
a range of 16 MiB whenever UDP is blocked.

A follower keeps its links, so that it can vote without another handshake. Not reading them would have stored up to 48 MiB of old batches at each peer,
and discarding silently would have hidden the gap from the senders. So a session record announces the standby.

Each channel of each link is one task, and `transport/tasks.rs` alone assigns it to a thread. Several I/O threads would still share the UDP socket, its
table of sessions, whose lock is held while datagrams are decrypted, and the uplink's scheduler.

## A start after a missed rotation (K139)

Four validators behind proxies with a round trip of 600 ms, one of them down, in a debug build on a busy machine. Times count from the start. Each row adds to the one before.

| Change | It votes | First commit |
|---|---|---|
| One transport per set | Not recorded | 10.6 s (one run) |
| Links across sets, changes after the bulk hello, a follower's download over links, and a range request before any height is known | 3.8 s | 6.2 s (one traced run) |
| That request leaves while the changes arrive, the range ends at the seal so that the core commits it, and the connection of the rotated key waits instead of being refused | 2.7 s | 4.6, 5.1 and 5.3 s |

We did not measure the parts of a row alone. It now votes after 4.5 round trips, where it took 11: 2.5 for the handshakes, one for the seal, and one for the start-up query.
The rest is a BFT commit with a validator down. The test passes at the bug's 450 ms. At 600 ms it lies on both sides of its limit, and stays an expected failure.

**K309 stays open.** At an emulated round trip of 1 s, with a gap of 1 MB, the validator votes after 3.1 s: one round trip each for the link, the range header and its chunks.
The first commit follows after 5.6 to 6.7 s, against 6.1 to 7.6 s before, because the commit beside a hung validator takes 2.5 to 3.5 round trips.

## A candidate that nobody reaches (K297, K311)

We considered a Match that carries a quorum's signed reports of a connection. It protects against nothing more: a candidate that lies can as well connect and then
vanish, and is one of the f faults either way. So the candidate checks its own links, before and after its re-read, and no format changes. It also holds both ports from its
approval. Without a Match the registry defines no other set, so it blocks nothing.

## A stalled connection (K263)

A shorter silence timeout would close the connections of a congested link. A new handshake distinguishes the two cases: on a congested path it is slow too, and the
old connection is kept for three of its round trips. The simulated case blocks links for 2.1 s instead of 3.4, and passes. We did not repeat the run with real processes.
The cost is a needless reconnection of an idle lane after a peer's pause of 2 to 3.4 s.

## The fixed cost of a start (K9, open)

One copy of each probe up to an MTU of 1,500, instead of two, took what a start among 31 validators receives from 722 to 542 KB, with a gap of 100 KB (one run each).
We computed that the remaining probes and the 90 handshakes take about 170 KB each, so the test's limit of twice the gap cannot be met.

## Abandoned handshakes (K363, reduced)

After a timeout, an SDK leaves one long attempt running. Those of all clients completed together when a paused validator resumed, and sent no token, so by our reading 2,000 of them take 15 s of
their address's limit. Such an attempt now sends a token. Each token also cancels the charge of one other handshake, because of two parallel attempts one is dropped.

We paused two of four validators for 25 s under 2,000 clients, and then timed a new TLS handshake from the clients' address every 2 s. The machine was shared, and the load generator lagged.

| Run | Before: longest wait; last wait over 1 s | After |
|---|---|---|
| Load average 58 | 5.0 s; still at 14.5 s, the last sample | 4.0 s; at 10.5 s |
| Load average 17 to 43 | 3.9 s; at 6.5 s | 3.7 s; at 4.5 s |

Without the limit per address no handshake waited, so that limit still causes the rest. We did not trace it. We assume that its 500 tokens also bound the handshakes in flight, which a
busy client completes slowly. Charging only at a failure would let a caller without a key use the total rate.
