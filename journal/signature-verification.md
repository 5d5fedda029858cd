# Batch verification of client signatures

## Problem

The first run of `peak.toml` saturated 32 virtual cores. Verification took 7.4 of them, for about 14
verifications per request, and a third of that was the square root that decompresses each signature's
R, which curve25519-dalek does one point at a time in scalar code.

## Options

Microseconds per signature, best of seven, on one core of a busy AMD EPYC (Zen 5) virtual machine. The
machine's speed varied by a third between runs, so compare within a row.

| Signatures, keys | ed25519-zebra, IFMA | own equation, keys decompressed once | the same with a table per key | commonware-cryptography-curve25519 |
|---|---|---|---|---|
| 1, 1 | 33 | 32 | 30 | 85 |
| 4, 4 | 20 | 17 | 15 | 22 |
| 8, 8 | 20 | 15 | 13 | 11.5 |
| 21, 21 | 19 | 13 | 12 | 9.0 |
| 90, 60 | 16 | 11.7 | 11.0 | 5.5 |
| 256, 128 | 12 | 9.2 | 12.7 | 4.8 |
| 1,024, 256 | 10 | 8.7 | 12.8 | 3.2 |

curve25519-dalek's IFMA backend alone gave 10 to 30% over AVX2. It is not compiled by default, so
`.cargo/config.toml` turns it on. `ed25519-simd` has no run-time dispatch: the whole binary would need
AVX-512.

## Choice

We first shipped the second column (commit 9096ea7): 40 lines of our own on top of dalek. The wrong
guess was that decompressing keys was the avoidable part. The gain is in doing eight decompressions and
eight additions per instruction, and dalek has no public way to build a point from coordinates.

Now batches of five or more go to commonware's verifier on processors with IFMA, and everything else to
ed25519-zebra. No signature arithmetic is ours. Costs:

- The library signs `length(namespace) || namespace || message` and has no raw entry point, so our
  domain tags became length-prefixed instead of zero-terminated. No format had been released.
- Its authors mark it alpha. The version is pinned, and `crates/types/tests/signature_batch.rs`
  compares all three paths on ZIP-215's 196 small-order cases, torsion components, a non-canonical
  scalar, errors that cancel, and flipped bits.
- It brings many dependencies that we do not use.

## Without IFMA

On such processors signatures took 13 of 32 cores in `peak.toml`. commonware has no AVX2 backend, so dalek's is the only
one. Microseconds per signature with that backend forced, on the same machine while it was oversubscribed. Each cell has three
alternated runs, each the best of at least 15.

| Signatures, keys | ed25519-zebra | Own equation, keys decompressed once |
|---|---|---|
| 1, 1 | 43, 44, 44 | 49, 49, 52 |
| 4, 4 | 30, 29, 31 | 25, 27, 28 |
| 21, 21 | 25, 25, 27 | 20, 21, 21 |
| 90, 60 | 24, 25, 24 | 20, 20, 21 |
| 256, 128 | 17.6, 18.4, 17.6 | 14.6, 14.3, 13.1 |
| 384, 300 | 21.8, 16.1, 20.8 | 16.6, 13.3, 16.4 |
| 1,024, 256 | 14.0, 17.1, 13.8 | 12.5, 15.7, 12.2 |

So the own equation is back for two or more signatures where commonware does not apply. It saves about a fifth. A third of the rest
is decompressing R, which dalek does not vectorize. Cutting the sum into pieces of 128 points for Straus's method was 10 to 20% slower
from 256 signatures. One codegen unit per curve crate changed nothing.
The cost per signature cannot fall much further with this library; the number of verifications per request can.

## Shared against full verification, and batch size against delay

Commit `7f072e2` selects each variant by an environment variable. The workload is its
`workloads/prototypes/signatures.toml`: `peak.toml` at 20,000 tx/s without auditors, which does not saturate the 32 hardware
threads that the 31 validators share. One run each, the last 4 s. Every request was certified with no violation.

| Variant | p50 / p99, ms | Validators, cores |
|---|---|---|
| Shared (L4), at least 6 ms between rounds of verification | 295 / 391 | 18.9 |
| Everyone verifies every batch and sends no statements, 6 ms | 286 / 387 | 20.9 |
| Shared, no wait between rounds | 290 / 386 | 20.3 |

Sharing saves 2 cores over 31 validators for about 9 ms of p50, and the larger batches save 1.4 cores for about 5 ms.
The differences are small enough that single runs give only their direction. Both savings stay, because this machine is
saturated at peak load. On a validator's own machine each is under a tenth of a core at this load.
