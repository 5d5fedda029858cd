# Retry and failover in the SDK

[Credit and waiting](credit-and-waiting.md) replaced these rules. Its hedge is the probe of this entry.

## Problem

A crashed, paused or lying validator may cost a client 2 to 3 s. A mode switch stops all commits for 2 to 5 s. To the
client both are silence. If 2,000 clients resend everything after 1.2 s, each timeout of a switch adds another copy of
the backlog (48,000 requests after the first) at the moment when the validators are busiest.

## Options

The first three were rejected by argument and not built.

| Option | Why not |
|---|---|
| Resend everything after a timeout above 5 s | A paused validator then costs more than 5 s |
| Resend everything after a short timeout | The retry storm above |
| Heartbeats on the stream that say "switching" | They reveal a paused validator, but a liar sends them for ever |
| **Probe: send only the oldest request to another validator** | Chosen. If it commits there and the first validator is still silent 400 ms later, the ledger works and that validator does not |

Further decisions:

- A refusal moves only the refused and the new requests. Resending the admitted ones too would add load exactly under
  overload. So a client can have several streams, of which all but one only await replies.
- In ordered mode a refused request takes its successors with it (go-back-N), and none is sent while another validator
  holds a predecessor. Otherwise new requests keep overtaking resent ones and are skipped.
- A validator can drop every request and answer it once a probe has committed it. It is never overdue, yet a sequential
  client pays the timeout each time. So two timeouts with no timely certificate between them also move the client.
- A rejection is final only if the SDK finds the cause in the request. Only the client's own clock starts R3's query.
- Clients share verified heads by header hash and return the cached votes, so forged votes on a genuine header never
  reach a certificate.

## Measurements

2,000 clients submit 40,000 pre-signed requests per second for 8 s to 31 API servers, with one thread for consensus. These are single
runs, not alternated, on a machine whose load average from other work was 60 to 150 on 32 cores. The SDK took 39 and
59 us per request in two runs without faults; the budget is 100. A validator that drops everything cost its clients at
most 4.6, 2.8 and 1.7 s in three runs, at load averages near 150, 70 and 70; the median latency of all clients in those
runs was 512, 173 and 15 ms.

A 3 s stall of the whole ledger put only 2,600 to 4,900 duplicates into lanes, as designed. The wrong guess was that
duplicates in lanes are the only danger. The recovery was slow and sustained itself:

| Version | Server CPU per request | Highest latency |
|---|---|---|
| First | 246, 300 us | 40, 35 s |
| Certificates up to 30 s old (was 1 s) are built without `spawn_blocking`; probes reuse their connection | 207, 244 us | 23, 25 s |
| Duplicates of recent entries are built likewise; the timeout doubles with each change of validator that silence causes | 106 us | 15.5 s |
| The same with 16 server threads instead of 4 for the 31 servers | 97 us | 8.7 s |

The changes within a row were not measured separately. The loop, inferred from a profile (TLS handshakes,
`spawn_blocking` and `read_certificate`): the home validator needs over 400 ms to deliver its backlog, a probe finds
its request already recorded and wins, the client resends everything, and each duplicate takes the slow read path.

Still open: the block after the stall (84 MB) evicts itself from the ledger's 16 MiB cache, so each of its certificates
costs about 50 us in file reads. The run has to be repeated on an idle machine and on a real cluster.

The final version, one run per row at a load average near 70. CPU time is per request, includes the kernel, and for the
servers excludes signature verification.

```
cargo test --release -p kiravale-node --lib api::tests::throughput -- --ignored --nocapture --test-threads 1
```

| Fault after 2 s | SDK CPU | Server CPU | Resent to a lane, of 320,000 | Highest latency |
|---|---|---|---|---|
| None | 59 us (2.4 cores) | 45 us | 0 | 0.6 s |
| One validator crashes | 80 us | 63 us | 0 | 0.5 s |
| One validator drops every request | 77 us | 62 us | 2,413 | 1.7 s |
| Nothing commits for 3 s | 79 us | 97 us | 4,141 | 8.7 s |
