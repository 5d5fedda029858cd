# Checks of release 0.5.0 after its last fix

All are model-made. They ran on one machine of 32 cores, at load averages of 90 to 140, with release builds of 1be13df9 unless stated. Later commits change only tests, checkers and documents.

## Black-box check

53 seeds ran with `--application-factor 1`: 9100 to 9152. None showed a lost record, a fork, a duplicate or a wrong answer.

| Seeds | Faults |
|---|---|
| 12 | Five drawn faults in sequence |
| 37 | Overlapping faults of processes, networks, disks, governance and Byzantine validators. Seven add power loss, and three each full disks, many rotations, upgrades and an idle ledger |
| 4 | Named faults, one of them the upgrade from the real release 0.4.0 |

They have four or seven validators and a few hundred requests per second. 50 passed. Seeds 9103, 9107 and 9132 failed through [errors of the check](black-box-check.md#false-violations), and each passed once after their correction.

## Reproductions

261 of the 264 cases for release 0.4.0's bugs and earlier ones pass, some as [adapted copies](review-of-changed-tests-0.5.md). The other three are K236, and the two that the manual states as they are (U3 and L27c).
That count omits the three cases that need idle processors, which ran twice each on the idle machine:

| Case | Results |
|---|---|
| K69 | Both pass |
| L11 | Both pass |
| K650 | **One fails** with a gap of at least 5.4 s. The other passes with 4.6 s |

## Others

| Check | Commit | Result |
|---|---|---|
| 100,000 outbox rows under faults | 25fde0c5 | Passed in 217 s at a load average of 13 to 70. Two earlier runs of a debug build, at 70 to 280, reached the test's timeout, and the one that was sampled was still advancing |
| The ignored model check | ab29cae3 | Passed in 509 s |
| All 183 mutants | ab29cae3 | 180 were caught by their tests. The other three needed [a new test or a corrected table](bugs/bug-k1029-mutants-survived.md), and are now caught |
| `pipeline_programs.rs`, 2,000 seeds | ab29cae3 | Passed |
| The README's demo and `verify`, in a fresh clone | d47ecc2a | Passed |
