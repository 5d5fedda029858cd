# Catch-up

## Problem

A restarted validator must download faster than the ledger grows (28 MB/s at 40,000 tx/s), from
peers of which f may lie, stall or send slowly. A gap of a few blocks should take one round trip.

## Options

| Option | Verdict |
|---|---|
| Ranges by height | A block has from 200 B to over 100 MB, so a height range bounds neither time nor memory |
| Ranges by byte offset | Chosen. The block stream is identical on every validator, and the ledger's length is the only progress to keep |
| One stream from the nearest peer | Its speed is that peer's choice |

Only the second was built.

## Design

- A range is 4 MiB, extended to a block boundary and a certificate. It verifies by itself, so
  verification is parallel and only the import is serial.
- The window starts at one range and grows by one per full range, up to 16. A small gap is one
  request.
- No height or length that a peer claims is used for scheduling. A peer's offsets are checked by
  their effect: after the import the ledger must be as long as the peer said.
- Each failure, and each range that ends early, excludes its source for the session. So a session
  ends even if the target is unreachable, and a peer that sends one block at a time gets one turn.
- The timeout counts only the time that the import waits, so that parallel downloads that share the
  local link do not time out together. It starts at 1 s, and doubles only after f + 1 consecutive
  timeouts, one of which is an honest peer's. A success never raises it.
- A source that keeps the import waiting for 500 ms is a last choice for a minute. Without that, a
  source just inside the timeout would limit the rate to one window per second.
- The ledger is synced before `CaughtUp`, because the vote log has no copy of imported blocks.

## Measurements

4 validator processes, loopback, tmpfs, 512 B payloads, on a shared 32-core machine with a load
average of 60 to 70. One validator is killed, and restarted after 15 s while the load continues.

| Offered tx/s | Downloaded | Duration | Rate |
|---|---|---|---|
| 40,000 (the machine committed about 28,000) | 399 MB | 2.35 s | 170 MB/s, 240,000 tx/s |
| 20,000 | 245 MB | 1.80 s | 136 MB/s, 190,000 tx/s |
| 20,000 | 236 MB | 1.32 s | 179 MB/s, 250,000 tx/s |

Each took one session, and the validator was voting within 3 ms of its end. With one source that
corrupts every response and one limited to 1 Mbit/s, 20 MB took 1.8 s, of which 1 s was the timeout.

Not measured: wide-area links, a real disk (there is one ledger fsync per range), tens of gigabytes.
