# What an API connection may hold

## Problem

Each limit was reasonable alone, but they multiplied: 32 connections of 64 calls, each with a message of 1 MiB or three
unread ranges, let one key hold 2.6 or 6.3 GiB for ever. And 8,192 idle connections took every slot, so a restarted
validator could not challenge that peer, which kept the ledger in BFT mode.

## Bytes

| Option | Verdict |
|---|---|
| Fewer calls per key | 20 followers would already need 64 MiB, and HTTP/2 users were told that they can have 2,048 small calls |
| Stop polling a response while its key is over a limit | A unary response exists before it is polled, so this hides the bytes instead of bounding them |
| **Count in wrappers of both bodies, per key and in total** | Chosen. It covers every route, present and future |

A request counts its largest message for as long as it is open, because the gRPC decoder keeps its buffer. A part of a
response counts until HTTP/2 drops it. The first draft missed a third buffer: a submission stream whose responses are unread
stops reading, and HTTP/2 then holds up to 16 MiB per connection. The library does not report that, so the connection
counts what it reads from the socket and no call consumes while a response waits.

On a devnet, one key with 32 connections of 64 calls now raised a validator from 66 to at most 185 MB, with uploads that stall after
240 KB and with unread followers (one run each).

## Time

A timeout on silence would end the submission streams that released clients keep open for hours. So the wrapper follows the
gRPC length prefixes, and its timer runs only within a message, or before a call has a response.

A stalled call closes its whole connection. hyper does not poll a body that has no send window, so the body cannot reset its
own stream. The SDKs' followers reconnect at their position.

## Slots

Validators cannot be recognized before their token, and their addresses may be shared with their members' systems. So a reserve
by address was rejected. A full table now evicts from the address or key that has the most, as the peer listener already did,
and a validator's connection leaves the count once it is authenticated. An attacker with over 2,048 addresses can still evict a
handshake, if it opens that many connections within the handshake's two round trips.

## Status

Released clients refuse a status with an unknown blocker. So `api_unreachable` travels as `UNAVAILABLE` with a new flag.
