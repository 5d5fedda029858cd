# The baseline

Commit gaps in this entry counted late certificates as progress, so they are lower bounds ([correction](commit-gap.md)).

Later versions are measured against commit **925bb3308b629f310abde523192c9a0acdebc602**. After it, the
vote log's minimum rotation size went back from 128 to 64 MiB; peak load was not run again with that.

Machine: 32 hardware threads of a shared AMD EPYC host, data on tmpfs, release build with
`fault-injection`. One run each. Every run certified every request with no violation. Goodput and latency
are those of the last phase.

| Workload | Goodput, tx/s | p50 / p99, ms | Switches | Longest commit gap, s | Validators, cores |
|---|---|---|---|---|---|
| `peak.toml` | 39,897 | 544 / 863 | 0 | 0.38 | 24.6 |
| `peak.toml --mode bft` | 40,020 | 687 / 1,034 | 0 | 0.43 | 23.0 |
| `smoke.toml` | 299 | 43 / 384 | 2 | 0.77 | 11.2 |
| `slow_validator.toml` | 39,083 | 650 / 3,090 | 1 | 0.30 | 25.4 |
| `slow_validator.toml --mode bft` | 39,251 | 890 / 4,071 | 0 | 0.78 | 23.9 |
| `flapping_peak.toml` | 39,976 | 709 / 1,386 | 3 | 0.29 | 23.8 |
| `flapping_peak.toml --mode bft` | 39,868 | 713 / 1,608 | 0 | 0.40 | 23.1 |

At 10 tx/s, `peak.toml` had 284 / 421 ms, and 510 / 712 ms in BFT mode. The first 5 s of its burst had
546 / 667 ms, and 683 / 974 ms.

## The worse runs

A second, slower machine of the same size, at 70e22a6, the two modes alternately:

| Run | Optimistic: goodput, p50 / p99 | BFT: goodput, p50 / p99 |
|---|---|---|
| 1 | **33,445, 8,607 / 32,748, three switches, invalid** | 40,037, 941 / 1,735 |
| 2 | 40,008, 789 / 1,749 | 39,971, 857 / 1,820 |
| 3 | 40,107, 699 / 1,553 | 40,104, 827 / 1,647 |

`ten_crashes.toml` on seeds 1 to 10, at e2e9e5b on a fresh machine: every run certified every request and
returned to optimistic mode, and the longest commit gap was 0.82 s. Seeds 2 to 10 handed over with 46,000
to 51,000 requests in flight, had 39,923 to 40,891 tx/s with ten down, and caught up 750 MB in 8 to 15 s.
Seed 1, the machine's first run, was invalid (generator lag 1.8 s) and had 39,264 tx/s.

The first run on a fresh machine failed all three times that we had one. We suspect the first use of 40 GB of
memory, which faults to the hypervisor. Commit 7279ebe wrote that memory before the run. It was never
tried on a fresh machine, and runs with it on the first machine were slower, so it was removed. Whether it
or other tenants of the host caused that is unknown. Those runs:

| Workload | Goodput, tx/s | p50 / p99, ms | Note |
|---|---|---|---|
| `peak.toml` | 39,822 | 1,091 / 2,214 | Invalid: the generator's p99 lag was 281 ms |
| `peak.toml --mode bft` | 39,911 | 787 / 1,148 | |
| `ten_byzantine.toml` | 38,011 | 1,046 / 2,517 | Gap 0.69 s. An earlier run had 39,615 tx/s |
| `uniform.toml` | 40,224 | 342 / 528 | 24.3 cores |
| `saturation.toml`, best phase | 72,116 | 574 / 1,582 | Invalid. At 120,000 tx/s offered it switched modes, and at 240,000 goodput fell to 16,800 |

So peak load has little headroom on one machine, and overload can still cause a mode switch.
