# What the fixes of release 0.5.0 cost

## All fixes together

Release 0.4.0 (7e72eb0a) against 33e6d4b4. Two product changes followed it: one to the vote tokens, and one to the start of Python's asynchronous calls.
Each commit ran three times, alternately and without a warm-up, on a virtual machine (AMD EPYC without AVX-512 IFMA, 32 cores, 126 GiB) whose host had other tenants. The runs are model-made.
[performance.md](../docs/performance.md) has the methods. Latency is p50 / p99 in ms.

A first run of `peak.toml` on 0.4.0, with all 31 validators on the machine's one ext4 disk, had not finished after 140 s and was stopped. So the full load ran on tmpfs, where **the second fsync costs nothing,** and a shorter run at 5,000 tx/s used the disk.

| Three runs | 0.4.0 | 33e6d4b4 |
|---|---|---|
| `peak.toml` on tmpfs, 10 tx/s | 259 / 353; 260 / 354; 260 / 354 | 261 / 353; 260 / 353; 260 / 353 |
| The first 5 s of the burst | 807 / 1,993; 695 / 925; 858 / 3,991 | 885 / 3,966; 913 / 2,975; 748 / 1,242 |
| Sustained 40,000 tx/s | 744 / 3,013; 650 / 1,148; 812 / 3,910 | 1,080 / 7,615; 798 / 4,395; 610 / 859 |
| Its goodput, tx/s | 39,114; 40,047; 40,476 | 39,219; 39,188; 40,231 |
| Its cores, all validators | 26.3; 26.1; 25.3 | 25.0; 25.0; 25.9 |
| Largest RSS, MB | 840; 743; 872 | 918; 847; 747 |
| Longest commit gap, s | 0.35; 0.35; 0.35 | 0.34; 0.65; 0.35 |
| On disk, 10 tx/s for 3 s | 263 / 355; 263 / 354; 262 / 353 | 265 / 357; 266 / 359; 264 / 358 |
| On disk, 5,000 tx/s for 10 s | 294 / 386; 292 / 385; 296 / 388 | 304 / 393; 333 / 427; 295 / 385 |
| **Pipelined updates of one stream per second** | 14,212; 15,045; 15,516 | **11,559; 12,089; 12,531** |
| The same records without a stream, per second | 34,486; 32,739; 36,033 | **30,257; 25,553; 29,651** |
| Seconds for which the processors waited for the host, in the whole round | 24; 13; 63 | 88; 168; 11 |

All twelve runs of `bench` were valid, and certified every request with no switch and no violation.

- **Pipelined updates are 20% slower, and plain `submit_many` 14%** (medians). The ranges do not overlap. The comparison does not separate the client's fixes from the second fsync.
  The earlier figure of 7,600 a second has no recorded method, so only these two columns are comparable.
- At peak load the medians rise from 744 / 3,013 to 798 / 4,395. The machine is saturated, and the two worst runs are those that the host delayed most, while the best of all six has the fixes. So the runs show no cost, and exclude none.
- Memory at peak is unchanged: the medians are 840 and 847 MB.
- On disk, a calm request takes 2 ms more at p50. At 5,000 tx/s the medians differ by 10 ms, and the ranges overlap.

[The fault workloads](checks-of-the-stall-fixes.md#the-four-workloads) were compared too.

## Key rotations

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

## On 50 million records

Release 0.4.0 (7e72eb0a) against c09f7e1b. Each ran three times, alternately and without a warm-up, on a virtual machine (AMD EPYC, 32 cores, 126 GiB, Linux 6.18) whose host had other tenants.
The data was on tmpfs and was deleted after each run, so **the second fsync costs nothing here either.** The load is 40,000 tx/s. Validator 1 is down from 11 to 13 s, and the key of validator 2 is rotated at 51 s.

```sh
cargo build --release -p kiravale --features fault-injection
target/release/kiravale bench workloads/old_ledger.toml --data-directory /dev/shm/old_ledger_data --report report.json
```

| `old_ledger.toml`, three runs | 0.4.0 | c09f7e1b |
|---|---|---|
| p50/p99 before the faults (0 to 10 s), ms | 123/158; 122/149; 124/192 | 117/144; 117/147; 116/145 |
| p50/p99 with the crash (10 to 50 s), ms | 149/221; 148/222; 161/405 | 146/214; 142/214; 140/213 |
| p50/p99 with the rotation (50 to 100 s), ms | 118/173; 117/164; 122/164 | 142/187; 135/187; 134/186 |
| Longest commit gap, s | 0.14; 0.19; 0.13 | 0.12; 0.11; 0.13 |
| BFT mode after the crash, from and to s | 13.0–43.7; 11.1–46.7; 13.1–56.6 | 13.1–45.6; 13.1–42.4; 13.1–41.2 |
| Its duration, s | 30.7; 35.6; over 38 | 32.6; 29.4; 28.2 |
| BFT mode after the rotation, from and to s | 51.3–56.6; 51.2–56.6; 51.4–56.6 | 51.3–88.3; 51.3–84.4; 51.3–84.1 |
| **Its duration, s** | **5.3; 5.4; 5.2** | **37.0; 33.2; 32.8** |
| CPU seconds of the whole run, with the preload and the checker | 3,093; 3,083; 3,029 | 3,464; 3,367; 3,303 |
| Seconds for which the processors waited for the host | 28; 9; 420 | 17; 23; 30 |

All six runs were valid and passed, with all 4,001,708 requests certified and no violation. Each had 5 switches, except the third of 0.4.0, which had 3: the host delayed it most, and it was still in BFT mode at the rotation.

**A rotation now keeps this ledger in BFT mode for 33 s instead of 5 s** (medians). In that phase, p50 rises from 118 to 135 ms and p99 from 164 to 187 ms. The whole run takes 9% more CPU time.
The time in BFT mode after a crash is about 30 s in both, and the commit gap is no longer than before.
The whole check before each Match is the likely cause, but the comparison includes every change between the two commits and does not isolate it.
