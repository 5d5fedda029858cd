# What the fixes of release 0.5.0 cost

Release 0.4.0 (7e72eb0a) against 42481098, which has the whole check before each Match, the new secret at each rotation, and the second fsync per vote.
Each ran three times, alternately, on a virtual machine with 32 cores that it shared with other tenants. The data was on tmpfs, so **the second fsync costs nothing here.**

```sh
target/release/kiravale bench workloads/maintenance.toml --data-directory /dev/shm/data
```

| `maintenance.toml`, three runs | 0.4.0 | With the fixes |
|---|---|---|
| Highest p99 of the three rotations, ms | 2,078; 1,868; 939 | 1,751; 1,135; 4,676 |
| Longest commit gap, s | 0.52; 0.43; 0.38 | 0.47; 0.46; 0.42 |
| Return to optimistic mode after the last rotation, at s | 49.5; 48.6; 48.4 | 48.6; 48.5; 48.6 |
| Seconds for which the processors waited for the host | 58; 94; 7 | 41; 71; 234 |
| Valid (schedule lag under 250 ms) | No; no; yes | No; yes; no |

Every run certified all 1,326,001 requests, with 9 switches and no violation. Four of the six were invalid, so the latencies show no difference, and exclude none either.
This ledger is too small to show the cost of the whole check.

[On 31 machines with disks](where-the-time-goes.md#all-runs), a sync of the vote log takes 4.0 to 4.4 ms instead of 2.4.
