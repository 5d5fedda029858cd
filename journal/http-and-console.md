# HTTP/JSON on the gRPC port, and a console that runs beside the browser

## Problem

Validators authenticate with self-signed Ed25519 certificates, pinned by the genesis file. HTTP clients and browsers
must reach them without weakening that, and gRPC submissions must not get slower.

## HTTP/JSON

| Option | For | Against |
|---|---|---|
| A port of its own | No change to the gRPC path | A third address in every descriptor and firewall, and a second set of connection limits |
| Generic transcoding of the protobuf messages | Each new RPC gets a route for free | Requests and heads are opaque Borsh bytes in those messages, so a response is useless without an SDK |
| **The same port, with routes that return the formats' JSON** | One TLS identity, one token check, one limit per key. A response body is a certificate file | Each RPC needs a route, and the OpenAPI document is written by hand |

A call to `/kiravale.v1.Ledger/` bypasses the router. Errors are classified once, as gRPC statuses, and HTTP maps those.
Tests keep the document true: real responses are validated against its schemas, and every RPC must have an operation.
Deriving it with utoipa would have put schema attributes on the ledger's types, several of which have custom JSON forms.

A refused unary `Submit` stays a response with `retry_after_ms`, not a status with `RetryInfo`: a stream needs that form
anyway, and both SDKs would otherwise decode refusals in two ways.

## Console

Browsers reject Ed25519 server certificates. These were compared by argument; only the last was built.

| Option | Against |
|---|---|
| The validator serves it under a self-signed ECDSA certificate | Users learn to click through a warning, and then hand a token to whoever answers |
| The same, under a certificate from each member's own authority | Nothing works until it is configured |
| The validator serves it over plain HTTP on loopback | Auditors have no login on a validator |
| All three | Up to 10 validators are hostile, and theirs would be the script that claims "verified". The page needs a token per validator, so the key would have to enter the browser |
| **`kiravale console`: a loopback process on the Rust SDK** | Each viewer needs the binary, or an SSH tunnel |

The chosen one reuses the SDK's pinning, verification and failover, so there is no second verifier in JavaScript, and it
costs validators nothing while no tab is visible. Its session token travels in the URL fragment and then in a header. A
cookie would be sent to every other port of 127.0.0.1.

Downloads are saved unparsed. `JSON.parse` rounds integers above 2^53, and a client may sign any `expires_at`.

## Metrics

Gauges are computed from the published status during a scrape, so an unscraped validator pays nothing for them. The
latency histogram takes at most 4 samples per block. That weights blocks equally instead of requests, which is
acceptable for alerts; `kiravale bench` measures every request.

A fixed default port would stop the second validator on a machine from starting, and "API port + 1" could take another
validator's port. So the default is 127.0.0.1:7300 with a fallback to any free port, and only a configured address is fatal.

## The overhead at 256 KiB

HTTP seemed to add 4.1 to 5.1 ms to the largest submission, but only 2.3 to 2.5 ms to its repetition, which does the same
encoding. The benchmark was a closed loop, and blocks are paced: each gRPC submission followed the slower HTTP calls, and so
waited less for its block. It now pauses for a random time before each submission.

The real cost is spread over JSON string escaping, copies, Base64, and the TLS and system calls for a third more bytes in one
direction and all of them in the other. The vector engine of `base64` 0.23 took the repetition to 1.3 ms and a look-up from 1.1
to 0.6 ms; the host's speed also differed between those runs. With both changes the submission adds 1.8 ms. Not built: a
`Prefer: return=minimal` that omits the payload as gRPC does, because the response would no longer be a certificate file.
