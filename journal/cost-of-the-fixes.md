# What the correctness fixes cost together

Each `bug-*.md` file has the cost of its own fix. This compares bf8be8d with the fixes up to c0a649a, with
`kiravale bench workloads/peak.toml --data-directory /dev/shm`. The runs alternated on one otherwise idle machine with 32
AMD EPYC cores and no AVX-512 IFMA.

| | bf8be8d | c0a649a |
|---|---|---|
| p99 at 10 tx/s, ms | 363, 351, 349 | 353, 349, 356 |
| p99 of the burst, ms | 21,722, 1,328, 765 | 765, 981, 955 |
| p50 at 40,000 tx/s, ms | 4,434, 527, 534 | 566, 499, 568 |
| p99 at 40,000 tx/s, ms | 35,116, 777, 660 | 763, 657, 729 |
| Validators' cores | 24.6, 26.2, 26.4 | 25.6, 26.4, 26.3 |
| Largest RSS, MB | 454, 447, 428 | 469, 455, 474 |

All six runs certified every request, with no switch and no violation. In the first run of bf8be8d the virtual processors
waited 98 s for their host, against at most 10 s in the others. Latency and processor time differ by less than the runs do.
The largest RSS is about 5% higher.

`workloads/sequencer_failure.toml` ran in the same way, with the fixes up to c1bab7a:

| | bf8be8d | c1bab7a |
|---|---|---|
| Longest commit gap, s | 0.60, 0.66, 0.54 | 0.62, 0.78, 0.77 |
| Longest time to certify a new request, s | 1.38, 1.38, 1.32 | 1.39, 1.69, 1.42 |
| p99 in the 5 s after the failure, ms | 1,611, 1,560, 1,492 | 1,569, 1,941, 1,635 |

Every run certified all requests, with two switches. The median gap is 0.17 s longer; the cause was not traced.
In the load simulator, a shortened run has a gap of 0.91 to 0.92 s in each of eight seeds, at bf8be8d and at 2a8e79a. So the core's rules
do not explain it. The longest request took 1.9 s instead of 1.3 s in one seed, and within 0.1 s of the same time in the others.

Five fault workloads at peak load ran in the same way, with the fixes up to f616e94. They saturate that machine, so the p99 of
one commit varies by a factor of up to five.

| Workload | Longest commit gap, s: bf8be8d | f616e94 | RSS in the last phase, MB: bf8be8d | f616e94 |
|---|---|---|---|---|
| `ten_crashes` | **6.03**, 0.66, 0.68 | 0.66, 0.80, 0.90 | not kept, 636, 639 | 641, 637, 699 |
| `ten_byzantine` | 0.68, 1.04, 0.74 | 0.69, 0.68, 0.89 | 668, 834, 721 | 651, 687, 728 |
| `slow_validator` | 0.58, 0.54, 0.51 | 1.70, 0.46, 0.44 | 1,461, 1,337, 1,252 | 2,173, 1,772, 1,146 |
| `flapping_peak` | 0.66, 0.46, 0.51 | 0.61, 0.54, 0.44 | 937, 827, 903 | 1,343, 843, 1,059 |
| `key_rotation` | 1.04, 1.17, 1.05 | 1.08, 1.36, 2.01 | 724, 617, 767 | 789, 771, 809 |

The first run of bf8be8d failed for its gap. The other 29 certified every request, with no violation.

`slow_validator` ran again with the fixes up to ce21f6b, which include that of its memory (K236):

| | bf8be8d | ce21f6b |
|---|---|---|
| Largest RSS, MB | 443, 2,137, 2,286 | 1,111, 930, 1,045 |
| p50 before the fault, ms | 4,792, 473, 475 | 693, 523, 646 |
| p99 after it, ms | 59,790, 2,465, 3,149 | 5,949, 2,956, 3,551 |
| Longest commit gap, s | 0.88, 0.48, 0.47 | 0.62, 0.49, 0.88 |

All six passed. In the first run of bf8be8d the virtual processors waited 430 s for their host, against at most 18 s in the others. Against its
other two runs, the p50 before the fault is 10 to 46% higher; the cause was not traced.

`peak` ran again with the fixes up to b75cbca:

| At 40,000 tx/s | bf8be8d | b75cbca |
|---|---|---|
| p50, ms | 3,688, 488, 528 | 483, 569, 526 |
| p99, ms | 32,238, 646, 685 | 631, 765, 689 |
| Validators' cores | 26.4, 26.5, 26.3 | 26.4, 26.3, 26.3 |
| Largest RSS, MB | 460, 419, 449 | 456, 484, 497 |

All six passed with no switch. Only the median RSS differs by more than the runs do: it is 8% higher.

`slow_validator` ran again with the fixes up to e03c766:

| | bf8be8d | e03c766 |
|---|---|---|
| Largest RSS, MB | 1,115, 1,989, 2,366 | 1,143, 1,128, 1,180 |
| p50 before the fault, ms | 2,150, 555, 577 | 570, 597, 695 |
| p99 after it, ms | 42,143, 2,600, 3,274 | 3,657, 2,679, 12,314 |
| Validators' cores after it | 27.1, 26.8, 26.8 | 26.7, 26.7, 26.7 |
| Longest commit gap, s | 1.59, 0.50, 0.57 | 0.51, 0.83, 0.81 |

All six passed, and left optimistic mode once, for the slow disk. Two runs of bf8be8d returned to it 13 to 14 s after the load. The other four
ended before a return, so they do not show whether that now takes longer.
