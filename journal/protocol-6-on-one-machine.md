# Protocol 6 against release 0.5.0, on one machine

**Question.** Does the real binary meet the targets of the slow-machine workloads? The runs and this analysis are model-made.

**It no longer collapses, and it misses five of the six latency targets.** Header votes alone were worse than 0.5.0: they halted for up to 11 s. Shedding removed that.

## Method

`kiravale bench WORKLOAD --data-directory /dev/shm`, release builds, on an otherwise idle virtual machine with 32 cores (AMD EPYC). The two commits ran alternately, three times each, and every history was checked.
Each validator's metrics were read every 3 s. Latency is p50 / p99 in ms. Phases count from 0, and the load is 20,000 tx/s. **The candidate is 69f333c7;** later changes to the choice of leaders and to nullify votes are not in these figures.

## Results

| `hub_outage_with_slow` | Phase 2 | Phase 3 | Phase 4 | tx/s in phase 4 | Longest gap |
|---|---|---|---|---|---|
| Target | p99 2,000 | p99 1,500 | p99 1,500 | 19,000 | |
| 69f333c7 | 922 / 2,263 | 930 / 4,133 | 1,330 / 3,870 | 19,051 | 0.30 s |
| | 889 / 1,934 | 882 / 1,620 | 1,609 / 3,097 | 18,298 | 0.35 s |
| | 911 / 2,170 | 880 / 1,814 | 1,450 / 4,607 | 20,019 | 0.30 s |
| 0.5.0, invalid: the host took 13% | 13,283 / 45,586 | 32,692 / 45,336 | 22,497 / 37,965 | 4,722 | 1.56 s |
| 0.5.0 | 1,824 / 6,652 | 5,378 / 23,608 | 7,458 / 26,048 | 16,053 | 0.69 s |
| | 3,945 / 7,406 | 5,864 / 30,792 | 12,667 / 28,134 | 8,662 | 0.90 s |

| `quorum_with_slow` | Phase 2 | Phase 3 | Phase 4 | tx/s in phase 4 | Longest gap |
|---|---|---|---|---|---|
| Target | p99 1,500 | p99 750 | p99 1,400 | | |
| 69f333c7 | 475 / 1,020 | 463 / 974 | 694 / 1,974 | 19,899 | 0.77 s |
| | 468 / 983 | 463 / 865 | 679 / 1,637 | 20,073 | 0.76 s |
| | 472 / 998 | 464 / 913 | 662 / 1,783 | 20,083 | 0.77 s |
| 0.5.0 | 586 / 1,507 | 464 / 878 | 1,174 / 2,707 | 19,263 | 0.83 s |
| | 549 / 1,696 | 460 / 898 | 1,226 / 2,973 | 19,328 | 0.72 s |
| 0.5.0, the host took 4% | 585 / 1,580 | 484 / 918 | 2,840 / 7,130 | 14,871 | 0.94 s |

None of these runs had a violation. The worst member's p99 in phase 4 was 3,150 to 5,443 in the first workload, and 2,634 to 2,877 in the second. No validator of 69f333c7 exceeded 594 MB.

## What each step gained

`hub_outage_with_slow`, phase 4:

| Build | Runs | p99 | tx/s | Longest gap | Runs with a violation |
|---|---|---|---|---|---|
| 0.5.0 | 9 valid | 2,403 in one, and 22,248 to 33,518 | 7,334 to 19,878 | 1.9 s | 0 |
| Header votes and agreed leaders, with a lag limit of 128 blocks (226b4b08, d1f575e5) | 6 | 3,369 in one, and 23,436 to 32,781 | 8,582 to 20,354 | **11.1 s** | **4,** all `commit_gap` |
| And shedding (69f333c7) | 3 | 3,097 to 4,607 | 18,298 to 20,019 | 0.35 s | 0 |

The guess was that header votes alone would leave only the slow validators' own clients slow. It was wrong: the median member's p99 was 2 to 16 s. A slow validator still received every batch, fell to the limit of 128 blocks,
and stopped voting, and with five down every vote is needed. Terms also failed more often: 12 to 16 in 40 s, against 5 or 6 on 0.5.0.

## Where the time goes

The median run by p99 of 69f333c7, phase 4. *Half*, *90%* and *last* rank the running validators by their mean. The limit is propagation alone, from `tools/latency_model.py` on `world_16_300mbit.toml` with `--crashed-count 5`.
That takes down validators 0 to 4, so it is close for the first workload, and too high for the second, whose Europe stays up.

| From a request's arrival at its validator, until it is | Hub: half | 90% | Last | Tail | Quorum: half | 90% | Last | Tail |
|---|---|---|---|---|---|---|---|---|
| Verified | 5 | 15 | 21 | 6 | 4 | 4 | 5 | 1 |
| In a signed batch | 23 | 32 | 33 | 1 | 12 | 391 | 767 | 376 |
| In a proposal that has come back | 421 | 522 | 586 | 64 | 252 | 1,599 | 1,642 | 43 |
| Committed | 1,349 | 1,405 | 1,461 | 56 | 721 | 2,294 | 2,400 | 106 |
| Answered | 1,356 | 1,414 | 1,466 | 52 | 726 | 2,299 | 2,403 | 104 |
| *From a proposal's arrival at a voter, until it has* the data | 30 | 95 | 116 | 21 | 14 | 28 | 1,018 | 990 |
| Built the block | 48 | 138 | 167 | 29 | 21 | 211 | 1,033 | 822 |
| A notarization | 387 | 515 | 571 | 56 | 273 | 355 | 1,629 | 1,274 |
| Computing, in % of one core | 88 | 120 | 120 | | 79 | 105 | 107 | |
| Sending, in Mbit/s of 300 | 104 | 227 | 230 | | 84 | 216 | 226 | |
| The vote log in fsync, % (tmpfs) | 1 | 1 | 1 | | 1 | 1 | 1 | |

The machine was 63 and 68% idle. The limit is 401 / 565, and the hub's requests took 1,330 / 3,870.

**The validators wait, and in the hub outage all wait alike.** Its tail between validators is under 70 ms, and 930 ms pass between the proposal and the commit. Both slow validators trailed by up to 488 to 512 blocks in every run,
which is the lag limit of a validator that sheds. The p50 rises from about 900 ms in phase 3 to 1,330 to 1,610 in phase 4. The inference, which no experiment has isolated, is that their downloads then pace their header votes, and so everyone.
There were also 13 to 20 terms in 40 s. **In the second workload the last are the two slow validators,** whose own requests take 2.3 s, because their clients stay with them.

`hundred_with_slow` ran only before the new core, once each. Release 0.5.0 had a p99 of 1,582 and 1,407 in phases 2 and 3, and a `commit_gap` violation of 6.9 s. 53aaecce, with the same core, had 2,156 and 1,214, and none.
