# Limits belong to calls, not to connections

It covers K353 and K361.

**Problem.** A pooling proxy sends the calls of many members over one connection, and the API assumed one caller per connection.
A model-made test found one case: after eight invalid tokens, every later token was called invalid. Reading the code gave the others.

| State of the connection | Effect on another key | Now |
|---|---|---|
| The count of invalid signatures | Its valid token got 401 | After eight in a row, verifications are paced, and never skipped |
| The list of all callers so far | A revocation closed its streams | Only the revoked key's streams are reset |
| All bytes were charged to the first key | It got 429 for the uploads of others, which escaped their own limit | Each call is charged to its key |
| The slot belonged to the first key | It was refused a connection although it had no open call | The slot passes to the key that uses it |
| A stall or an excess closed the connection | Its calls failed | Only the faulty key's streams are reset |
| One cached token | Two alternating keys cost a verification per call | 32 tokens |

Closing the connection after eight invalid tokens would have been shorter, but fails the other calls of an HTTP/2 proxy.
Two keys that cooperate can now hold more than 32 connections each. The total and the eviction by member still bound that, as they do for a
member that registers many keys.

**Early responses (K361).** The server stopped reading a body once it had a response, so a client that was still sending saw a reset in place of
401. That held for 404, 405 and 429 too; only 413 had its own loop. Now every HTTP body that a handler drops is read in the background, for up to
64 MiB and 60 s. Reading it before the response would delay the clients that do stop at an early status.

**Check.** The reproductions of K353 and K361 pass unchanged. The seven in `stress/` pass with an adapted `stress_support.py`, which generates the
gRPC messages that the Python SDK no longer ships. On a saturated machine, `member_keys_close_other_connections` once exceeded its 35 s for set-up, and
`lookups_block_api_thread` took 4.8 s of its 5 s. Run side by side with 0.3.0, that set-up took 16.8 s against 16.5 s, mostly in the script, and
the slowest command 1.0 s against 0.8 s. That compares a development build with a release build.
