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
