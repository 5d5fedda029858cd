# The fixed cost of a command

**Problem.** `kiravale get` took 50 to 65 ms on loopback, nearly all of it CPU time, so a timeline could not meet its goal of
50 ms whatever the ledger's size. We suspected either the connections to many validators or the TLS library's start-up. `get` opens
one connection, and `perf` put about 70% of the process in `jent_*`: AWS-LC seeds its random generator from CPU jitter on first
use, in code that must be compiled without optimization.

| Option | `get`, 31 validators | |
|---|---|---|
| As it was | 50 to 65 ms | |
| **`AWS_LC_SYS_NO_JITTER_ENTROPY=1` at build time** | 15 to 17 ms | The library then seeds from the kernel, with RDRAND as a second source where it exists (`entropy_sources.c` in aws-lc-sys 0.48) |
| The `ring` provider | Not tried | It has no ML-KEM key exchange |
| Seeding on another thread at start | Not tried | The first handshake would still wait for most of it |

A timeline of 100 entries among 10 million went from 68 to 31 ms, in 100 alternating runs of each binary.

Long-term keys never came from that generator; they come from the kernel. The crate has no Cargo feature for the setting, so it is
in `.cargo/config.toml`, which `cargo install --git` ignores. The manual therefore installs from a clone.
