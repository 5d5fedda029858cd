# Hashing, code generation and the core's profile

## Problem

With 4 validators at 50,000 tx/s, SHA-256 is 30% of the `ledger` thread and 13% of `core`. With 31 validators, the signatures of votes are
about 30% of `core`, and the kernel 10%. The rest is flat: B-tree searches have 4%, the vote history 0.7%, and `get_status` is not among the
first 50 functions. That second profile comes from a starved run, which was invalid as a benchmark.

All figures below are thread CPU time in microbenchmarks, alternated on a saturated AMD EPYC with AVX-512. One binary varies by up to 50%.

## Kept

| Change | Before, us | After |
|---|---|---|
| `Batch::sign` hashed the batch, and then parsed and hashed it again. Per request | 1.42, 1.05, 1.06, 1.52 | 0.60, 0.57, 0.84, 0.83 |
| An inclusion proof allocated a vector for each level. Per proof, without the look-ups | 1.27, 1.14, 1.66, 1.41 | 0.87, 0.65, 0.94, 0.93 |

## Sixteen lanes of SHA-256: not kept

The AVX-512 kernel of `commonware-cryptography` is twice as fast as four interleaved messages, but needs 16 contiguous messages of one length.
The commit "Prototype: hash leaves and nodes sixteen at a time" copies and groups them. Nanoseconds per entry, in blocks of 560:

| | Four interleaved | Sixteen lanes |
|---|---|---|
| Leaves, trade ids of one length | 169, 154, 199, 140 | 101, 131, 96, 95 |
| Of 12 lengths | 157, 168, 205, 146 | 158, 204, 145, 159 |
| Of 40 lengths | 160, 168, 213, 145 | 200, 269, 179, 191 |
| Interior nodes | 93, 97, 129, 83 | 69, 103, 64, 66 |

It would save about 6% of a build where trade ids have one length, and nothing where they vary.

## Compiler settings: no gain

**Wrong guess:** the profile lists closures of `array::from_fn` inside the SHA-256 and curve kernels, at up to 20% of a thread, so we took them
for calls that were not inlined. They are inlined frames, which `perf` names from the debug information. `codegen-units = 1`, fat LTO, an
inlining threshold of 2,000 and `target-cpu=native` all left hashing and batch verification within the noise, in three runs each.
AWS-LC hashes 16 KB as fast as `sha2`, and one node in 0.10 us instead of 0.15.

## Votes

A batch of 21 vote signatures takes about 150 us, and the other 10 of a unanimous certificate take 110. With a commit certificate that is 0.4 ms
per block. Tables for each validator's key would need about 64 point additions per signature, by estimate no less than the batch. Not built.

## The API and the load generator

In one run each, an own request cost the `api` thread 210 us at 400 requests/s over 65 streams, and 45 us at 12,500 over 50. At the low rate
38% is the kernel, mostly wake-ups and sockets, and no function in user space has 2%. The generator's profile is as flat, at 60 us per
request: a third is the kernel, and 6% SHA-256. Neither was changed.
