# The build profile of tests

## Problem

CI should take under 10 minutes on two cores. With `opt-level = 3` for all dependencies, a first
`cargo clippy` alone took 8 minutes. A `"*"` package override outranks Cargo's defaults for build
dependencies, so `syn`, the derive macros and the protobuf compiler were optimized too.

## Options

One run each, on the same commit and at the same time, pinned to two cores of a machine that other
builds kept overloaded. Compare the CPU times; the wall times are upper bounds.

| Dependencies | First clippy, CPU / wall | Test build, CPU / wall | All tests, CPU / wall |
|---|---|---|---|
| All at level 3 | 735 s / 476 s | not finished after 250 s | not measured |
| **Level 1; `blst`, `curve25519-dalek` and `sha2` at level 3** | 274 s / 180 s | 608 s / 349 s | 146 s / 145 s |

The 31-validator tests pass on two cores with the second. An earlier comparison on different commits
and core counts showed no difference, and was wrong.
