# A stateless gateway on the client core

**Problem.** A Java integration needed 153 lines of encoding, TLS and Merkle code, which a key rotation broke.

| Question | Choice | Rejected |
|---|---|---|
| Idempotency keys | A hash of the key is the request id, and the header is required | A table of keys needs storage and coordination. A random id for a missing key makes a retry a duplicate |
| A caller that leaves | A task holds the record's permits until its outcome | Releasing them early lets retries fill the client's queue, which waits instead of giving 429 |
| Events by default | Only records | A consumer could take a rejection for a record |
| An outage during events | An `error` event ends the stream | Heartbeats would present it as an idle ledger |
| Two outbox relays | Both send every row | With `SKIP LOCKED`, a relay that hangs blocks its rows' trades |
| K360 | `X-Accel-Buffering: no`, and a repeated head after 5 s | Blank lines break readers that parse each line |
| K362 | Only gRPC connections get a smaller window | A floor of 64 KiB can still make a window negative. The cost: a JSON connection keeps its window while it is throttled |

**Found under load (K671).** `h2` closed a connection with `too_many_data_frames` in a burst, because its budget is half of the connection
window. The window is now 32 MiB. The calls that it cut got 400, which a relay takes for an invalid row; they now get 408.

## Measurements

`crates/gateway/examples/gateway_benchmark.rs` at 13ea7485: 20,000 single records a second for 6 s, alternating between the interfaces. Four validators,
the gateway and the generator shared 10 cores of a busy machine. All 2.24 million calls got 200 and their own position, for about 100 µs of the gateway's processor time each.

| p99 in ms | Three runs, load average about 50 | Four runs, load average above 180 |
|---|---|---|
| SDK | 54, 47, 65 | 55, 52, 57, 54 |
| HTTP/2 | 53, 60, 50 | 64, 93, 74, 110 |
| HTTP/1.1 | 67, 65, 57 | 74, 75, 84, 90 |

The target of 5 ms more than the SDK is not shown, and needs an idle machine. Hexadecimal JSON fell from 6% of the profile to 1%. Signing is now the largest
part, with about 17%; AWS-LC saved the Python SDK 12 µs of it, and is untried here.

`test_integration.py` with 100,000 rows passed in 176 s at that commit.
