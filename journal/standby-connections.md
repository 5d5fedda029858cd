# Standby connections and peer reports

The measurements and tests are model-made. The machine was shared with builds and other benchmarks, and each figure is one run with its history checked.

## Problem

When a region failed, its clients spent 1.9 s probing other failed validators, because hints named the nearest peers. They then chose at random,
often on another continent, and returned to validators that were still catching up ([the trace](bugs/bug-k357-collapse-after-return.md)).

## Decisions

The alternatives were rejected by argument, and not built.

| Choice | Alternative | Why |
|---|---|---|
| The standby is beyond the f - 1 nearest peers, among the next n / 4 | A minimum round trip, or site names | It needs no setting, and an outage around one validator that leaves a quorum spares it |
| It is a connection without a call | An idle stream | A stream holds credit, is sent keep-alives, and counts against its key's 32 connections. Opening one costs no more than a ping |
| A probe pings the standby and a near peer at once | The standby alone | After a single failure the near peer wins, even with its handshake |
| Reports delay only the return home, and choose the standby | They also exclude targets of hedges | A censor could exclude f honest validators, and raise the share of its accomplices from a third to a half |
| Hedges and surveys stay | Replace them with reports | A report is one validator's claim, so it cannot detect a censor. No mechanism was deleted |

Reports say who is alive and current, but not who has room: the core's status lacks that. Clients spread by random choice.

## Results

Cells are p99 in ms. The later builds also hold other changes, among them that a lagging validator refuses clients; only the first pair is close to this change alone.

| Workload | Build | First 10 s | It lasts | They return |
|---|---|---|---|---|
| 16 validators on `world`, 4,000 tx/s, 800 clients, five in Europe cut off for 20 s | ef10ebd | 2,520 | 1,022 | 1,020 |
| | Standby | 1,116 | 773 | 890 |
| The same load on an untuned geography, five in Asia paused | ef10ebd | 2,616 | 1,111 | 1,504 |
| | Later | 1,159 | 1,024 | 708 |
| There, five crashed at five sites | Later | 879 | 1,157 | 873 |
| `region_outage.toml` | e5f01e5, another day | 3,380 | 1,183 | 2,841 |
| | Later | 1,504 | 1,075 | 891 |

The target of 900 while it lasts is missed in three of four runs. In `region_outage.toml` the survivors' own clients have 976 to 1,083, so failover adds little.
Every third or fourth second is 200 ms slower. We suspect a periodic wait for a failed leader, and did not trace it.

**The load step was a misreading.** The phase of the step ends when the outage begins, so its p99 is that of the requests in flight then.
By seconds, the step has 672 ms and then at most 467, and the phase's last second 1,820. Credit is unchanged. We did not measure the burst of `peak.toml`.

## No quorum (K364, K363)

A client now retries its open connections, and opens a new one after a quarter of the outage so far, at most 8 s. In the model, 120 s take at most 35 streams, against 121.
The first version revisited validators, and one seed stayed in a minority for 17 s. Each is now tried once, the first f + 1 without a growing pause.
A client whose connected validators all stay outside a returning quorum can wait 8 to 10 s per attempt.

We paused two of four validators for 25 s under 2,000 clients. Afterwards a new handshake from their address took at most 0.02 s, against 1.9 s on ef10ebd. The limiter is unchanged.
Neither run passed, although every request was certified without a violation. A repetition of the new one was invalid because the generator missed its schedule.

## Processor time

The load generator takes 30 to 50 µs per record below 100,000 tx/s. Its profile is flat: 27% kernel, 7% SHA-256, and no other symbol above 4%. Nearly every request has its own packet.
So a client with 32 pending requests now collects new ones for up to 5 ms. With 64 clients at 72,000 tx/s, alternately, the generator took 1.7 and 1.9 cores against 2.2 and 2.0.
The validators' time and the median latency did not change measurably. We expected more. The third pair was cut off, and 450,000 tx/s was not run.

## Smaller fixes

| Bug | Fix |
|---|---|
| K359 | `Client::get_last_failure`. The timeouts of commands and of Python's blocking calls include it |
| K288 | The Rust core had it too. A read now asks a server with an unknown key for its set, beside its other calls |
| K224 | An attempt of `audit compare` waits for the budget for `--timeout-s`, or three times what f + 1 validators cause |
