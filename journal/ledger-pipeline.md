# Building and appending on two threads

## Problem

At 160,000 tx/s the `ledger` thread used 0.8 cores, and the target is 300,000. It built blocks, wrote the committed ones,
indexed them and decided their requests. Its profile is flat: apart from SHA-256, no function has 7%. Builds and commits cost about
the same (1.6 and 1.4 us per request in `store_benchmark`), so no local change could halve the total. A build, and therefore a
vote, also waited for the write of any commit before it.

## Options

| Option | Assessment |
|---|---|
| Two threads that lock one builder | A commit would wait for a running build twice. Not built |
| The builder's head advances only after the append | Forks would stay buildable against an index that holds their rival's entries. Not built |
| Reply and index before the write | Catch-up, the scrubber and the check assume that the files hold everything up to the head. Not built |
| **The builder commits at once, and searches committed blocks like ancestors until the index holds them** | Chosen |

An entry is then in the builder, in the index or in both, at the same position, so a block does not depend on how far the
append has got. Imports wait until all appends are done. Checks and the pruning of the vote log pass through the same queue, so they
keep their order. After 16 waiting jobs the builds wait too, which bounds memory behind a slow disk.

## Result

4 validators on loopback and ext4, 50,000 tx/s with the payloads of `peak.toml`, 5.5 s each, alternated, with the checker passing. The
machine was saturated by other work. CPU time per request and validator, in us:

| | `ledger` | `ledger-append` | `voter_build`, mean in ms | `ingress_append` |
|---|---|---|---|---|
| One thread | 2.25, 2.29, 2.36 | | 3.5, 1.4, 1.8 | 3.8, 1.5, 1.8 |
| Two | 1.30, 1.25, 1.38 | 0.90, 1.05, 1.17 | 16.0, 1.8, 1.6 | 22.0, 2.3, 2.0 |

The busiest thread has 43% less work, and the sum is within 8% of before. In the first run with two threads the validators got
3 cores instead of 7, and every stage took several times as long. Latency did not improve measurably at this rate. By proportion, the
thread reaches 0.8 cores at 280,000 tx/s. That was not measured on separate machines.
