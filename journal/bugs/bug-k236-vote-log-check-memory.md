# K236: the check of the vote log held all of it in memory

**Found by** the model-made [runs of the peak workloads](../cost-of-the-fixes.md). The largest RSS reached 2,173 MB in `slow_validator.toml` and 1,343 MB
in `flapping_peak.toml`. The manual promises 1 GB, and 2 GB in catch-up.

**Cause.** Before a switch back, `LogChecker` read every vote log file into a growing vector. Nothing bounds their total: a file grows to five times
the uncommitted data, and on a slow disk old files wait for the ledger's fsync.

We sampled the heap of four validators at 28 MB/s in records of 20 KB, one run of 32 s each:

| Fault on one validator | Its peak RSS, MiB | Largest part of its heap then, MiB |
|---|---|---|
| Repeated pauses | **661** (the others: 322 to 354) | **256, the check** |
| 1.5 s per fsync | 363 | 86, downloaded ranges |
| 60% of its processor use | 433 | 38, downloaded ranges |

The link emulator's queues held at most 22 MiB in the profiles that we read. The faults of `slow_validator.toml` caused no switch with four validators, and gave 325 MB.

**Fix.** The parser reads one record at a time, and the check keeps only the first and the last tag of each file. Recovery uses the same parser.

**Test.** `check_and_recovery_hold_no_whole_file_in_memory` allows 8 MiB. Without the fix the check took 128 MB.
Two reruns of the pauses peaked at 341 and 442 MiB with no trace of the check, but a busy machine cut their goodput to 21% and 56%.

**Cost.** None known.

**A start** also read every file whole, and each kept record held its file's buffer. It now reads 2 MiB at a time, and keeps no batch that the ledger has
or that belongs to another validator set. The same test allows 12 MiB for a log of over 48 MiB, and `start_keeps_no_committed_batch_in_memory` covers the filter.
A key rotation uses the same filter, because the retired key has voted only in sealed sets (`key_rotation_loads_no_batch_of_a_sealed_set`).

**Open.** A conversion from version 1, a reconstruction and a start without a ledger still read the whole log. Without a ledger any batch may be the
last copy, so a fix must load them on demand. `start_without_a_ledger_does_not_load_the_whole_log` is the expected failure.
The checks of such a start for an earlier run and for the key no longer load any batch. Three ways to spare the replay were rejected by reading: mapping the file counts in the resident size and
lets an editor change verified bytes; waiting for the peers' ledgers deadlocks if all have lost theirs; and building the blocks before the core starts needs a log that was never pruned.

**A failed attempt.** For an empty ledger, the replay filter kept only the first 64 batches of each lane, and left the others to the peers. After a power loss of all four validators before a sync of their ledgers,
all stayed at height 66 of 1,200 and never voted again: the logs held the only copies of those certified blocks. `replay_of_more_certificates_than_the_limit_restores_every_block` and
`replay_keeps_the_own_proposals_beyond_the_depth_limit` failed. A start cannot tell that case from the loss of one ledger, so a fix needs a new action of the core that reads a batch from the log.

**With 31 validators** the largest RSS of `slow_validator.toml` [halved](../cost-of-the-fixes.md), but two of three runs still exceed 1 GB. We first suspected
the slow validator's catch-up, which may take 2 GB. `flapping_peak.toml` was not rerun.
Two runs with a sampling allocator did not reproduce it, on a machine too busy to carry the load. With 31 and with 10 validators the largest heaps
were 155 and 170 MiB, and the slow validators' were no larger than the others'. The RSS was about twice the heap.
On an idle machine, RSS samples of three runs show that only the validator with the slow disk exceeds 1 GB. It grows by about 25 MB/s, levels off near
1.1 GB, and falls to 0.6 GB after the fault. No other exceeded 0.8 GB.

**A likely cause.** We ran the store alone with the blocks of `store_benchmark`, at 28 MB/s and with 200 ms per fsync, once. It sustained 17 MB/s: each checkpoint
of 128 MiB took 8 s, and blocked a commit for 7 s. A checkpoint syncs its files one after another, and after each MiB. A validator keeps receiving batches meanwhile,
which fits the growth of 25 MB/s; we did not confirm that with a heap profile. No fix was tried, since fewer fsyncs affect latency and need measurements at full load.
`checkpoints_on_a_slow_disk_sustain_the_peak_load` counts the fsyncs, and is expected to fail.
