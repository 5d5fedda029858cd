# Client authentication: signed bearer tokens, not client certificates

## Problem

Only keys in the genesis file may submit or read. A submission carries its author's signature, but a read carries
none, and admission needs to know the caller before it spends a signature verification on a request. Up to 10 of the
validators that a client talks to are hostile, so whatever a client shows one validator must be useless at another.

## Options

These were compared by argument; none of the rejected ones was built.

| Option | For | Against |
|---|---|---|
| TLS client certificates with the Ed25519 key | Bound to the connection; no clock | The TLS library needs the private key. A hardware module or signing service must then be wired into each language's TLS stack. Script in a browser cannot select a certificate, and Python's gRPC takes the key as PEM bytes. A TLS-terminating proxy hides the caller |
| A signature on every call | No replay window | 21 us to sign and 39 us to verify each read, and a hardware module call for each |
| Challenge and response, then a session id | No clock | One more round trip at each failover, up to 300 ms, and session state on the server |
| **A signed, expiring token for one validator** | One ordinary signature of 129 bytes, made anywhere. The same header works for HTTP/JSON | Needs a roughly correct clock. A stolen token works until it expires |

## Choice

The token signs (ledger id, validator key, caller key, `expires_at`) under its own domain tag. The ledger id and the
validator key are not transmitted: the server supplies its own, so a token for another validator is simply an invalid
signature. The server is authenticated by TLS, pinned to its genesis key, so only that validator sees the token.

A stolen token allows reads from one validator for at most an hour, and use of the member's share of that lane. It
cannot author a record. The SDK signs for 30 minutes and renews after 15, which tolerates 15 minutes of clock error in
either direction.

The server verifies a token once per connection and compares bytes afterwards. A connection with no valid token after
5 s is closed, and after 8 invalid signatures it gets no further verification.

## Open

The expiry is checked only when a call starts. Once keys can be revoked, revocation must also close the key's
connections.
