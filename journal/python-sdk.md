# The Python SDK's transport and signatures

**Transport.** A validator's TLS certificate is self-signed, and must be pinned by its Ed25519 key.

| Option | Result |
|---|---|
| `grpcio` | Its Python API has no hook to verify the peer's key. Not tried further |
| `grpclib` | Takes an `SSLContext`, but its source reads a response of any length, so one validator could exhaust a client's memory. It also writes one frame per message |
| **`h2` and `asyncio`, with about 250 lines of gRPC framing** | Pins before the token is sent, limits responses to 4 MiB, and sends all requests of one turn of the event loop in one write |

The blocking client runs the asynchronous one on a thread, so failover is written once.

**ZIP-215.** OpenSSL checks the equation without the cofactor, which implies the one with it. So the SDK asks OpenSSL first,
and does the arithmetic in Python only for a signature that OpenSSL refuses. Honest signatures never take that path.

**Test vectors.** Python builds them from the specification and the Rust command must agree, which tests the text of
`docs/formats.md` in the direction that Rust's own fixtures cannot.

## A client that is faster than one lane

On a devnet one process certified 7,200 records/s, but about 1,150 once the 31 lanes were paced as in production, where each takes
3,300. Every lane refused the client within a fraction of a second, each refusal cut its window to 32, and consecutive changes
of validator raised its backoff to 1 s. Both reactions suit an overloaded ledger, and not a refusal that names lanes with room.

Such a refusal now halves the window, to no less than 256, and resets the backoff if a certificate has arrived since the last
refusal. Admitted requests stay where they are, so the changes spread the load. With 13 paced validators the rate went from 1,600 to
7,800 and 8,300 records/s, and with 31 it is 5,800 and 6,200. An ordered client gains little (1,160 to 1,490), because its requests cannot
be on two lanes at once.
