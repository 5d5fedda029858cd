# Where the time of the main job goes

The main job at full size: `machines_peak.toml`, with 31 validators on a machine each, 2,000 clients and 40,000 tx/s. The build is 5660d0e0. The runs and this analysis are model-made.

**A typical request takes 1.7 times the limit, and the slowest 1% take 2.0 to 2.4 times.** Machines mostly wait for the network. The tail is the machines whose host takes their processors.

## The table

Run 4, the 40 s of sustained load. Times are in ms. *Half*, *90%* and *last* rank the 31 machines by their mean time until the end of a phase.

| Time | Limit | Half | 90% | Last | Long tail | Last machine |
|---|---|---|---|---|---|---|
| **The job,** 1,798,332 records offered in 55 s | 55.3 s | | | Under 56 s | | |
| **One request:** typical; slowest 1% | 239; 332 | 398 | | 804 | | |
| *From a request's arrival at its validator, until it is* | | | | | | |
| Admitted | 0 | 0.0 | 0.1 | 0.2 | 0.1 | 9 |
| Verified | 0 | 5.9 | 9.4 | 17 | 7.7 | 9 |
| In a signed batch | 0 | 17 | 45 | 62 | 17 | 9 |
| In a proposal that has come back | 86; 225; 225 | 195 | 265 | 283 | 18 | 21 |
| Committed | 241; 332; 332 | 445 | 501 | 553 | 51 | 28 |
| In the ledger | The same | 446 | 507 | 562 | 55 | 28 |
| Answered | The same | 447 | 509 | 565 | 55 | 28 |
| *From a proposal's arrival at a voter, until it has* | | | | | | |
| The batches | 0 | 17 | 27 | 65 | 38 | 28 |
| Their validity | 0 | 30 | 87 | 162 | 75 | 28 |
| The block | 0 | 32 | 90 | 166 | 75 | 28 |
| Synced and sent its first vote | One fsync | 38 | 111 | 199 | 88 | 28 |
| A quorum of first votes | | 173 | 228 | 253 | 25 | 28 |
| Synced and sent its second vote | | 179 | 237 | 280 | 43 | 28 |
| *At the clients of each member* | | | | | | |
| Typical request | | 450 | 524 | 572 | 48 | 28 |
| Slowest 1% | | 664 | 1,099 | 1,176 | 77 | 3 |

| Share of the 40 s. The resources overlap | The first 90%, by p99 | Machine 28 | Machine 9 | Machine 3 |
|---|---|---|---|---|
| Computing, of 4 cores | 53% | 37% | 51% | 52% |
| Waiting for the host, which runs other tenants (steal time) | 11% | **47%** | **34%** | **29%** |
| Idle, waiting for requests, peers or the disk | 36% | 16% | 14% | 19% |
| Sending, of 600 Mbit/s | 46% | 13% | 26% | 53% |
| On disk: the vote log in fsync | 27% | 63% | 59% | 46% |
| Threads that wait for a processor, on average | 0.9 | 1.9 | 2.8 | 2.0 |
| A batch's wait for the uplink, ms | 1.5 | 9.0 | 24 | 7.6 |

Of the 2.1 busy cores the validator has 1.2: signatures 0.39, transport 0.31, consensus 0.19, API 0.13, ledger and vote log 0.15. The rest is the kernel, the network's tunnel and the sampler.

**How the limit is counted.** It is propagation alone, with no time for work, batching, fsync or loss: from the member's validator to the sequencer, from there to the voters, and then the earlier of
a unanimous round and two quorum rounds. The sequencer is the best one, in New York, as in the runs. The round trips are those of `world.toml`. A request's limit is weighted by the members' load, and a phase's three figures are
for half, 90% and the last machine. Any protocol needs one round trip to a quorum, which is 165; 260. The job's limit is the offered 55 s plus the slowest request's.

**Why the last ones were last.** They are slower machines, and had no more work: the three lost 29 to 47% of their processors to their hosts. The busiest member, with a quarter of the load, is not among them.
The last machine of every run of this build had lost about half of its processors. Only "in a proposal" has a last machine for its distance.

**They delay everyone.** The unanimous rule needs all 31 first votes, and the last leaves 199 ms after the proposal. So 96% of the commits took the second round, which adds an fsync, and raises the limit of the p99 to 420 ms ([slack.md](slack.md)).

## All runs

Every request was certified, and the history checker found no violation. After run 2, six validators' machines with a steal time of 34 to 56%, and London's load machine, were replaced. Their replacements were not much better.

| Run, in order | p50 / p99 | Steal time: mean of the first 90%; the machine with the highest p99 | Switch |
|---|---|---|---|
| 1 | 403 / 851 | Validator 0, the busiest, lost 54% | Yes: validator 0 stalled, and caught up only after the load (L11) |
| 2 | **635 / 8,164** | 14%; 48%, again validator 0 | Yes, 40 s into the load |
| 3 | 418 / 664 | 12%; 55% | No |
| Release 0.4.0 | 354 / 556 | 8.5%; 14% | No |
| 4 | 398 / 804 | 11%; 47% | No |

In runs 1 and 2 the largest validator had 1.2 and 1.1 GB resident, and otherwise under 0.5 GB. In run 2 the five other validators of London, to which the busiest member's clients fail over, had a p99 of 3.4 to 7.3 s.

**The second fsync per vote (L3) shows here,** which tmpfs had hidden. A sync of the vote log takes 4.0 to 4.4 ms, against 2.4 in 0.4.0, where 42% of the commits were unanimous.
That one run also had less steal time, so its 44 to 64 ms at p50 are not shown to be the fix's cost.

## Beyond the peak

`machines_capacity.toml`, one run on the same machines, with no switch and a longest commit gap of 0.34 s:

| Offered, tx/s | 50,000 | 57,000 | 64,000 | 72,000 | 85,000 |
|---|---|---|---|---|---|
| Goodput | 47,720 | 51,452 | 61,148 | 67,172 | 62,927 |
| p50 / p99 | 498 / 927 | 590 / 5,694 | 859 / 4,485 | 1,209 / 5,473 | 3,011 / 9,456 |

The limit is **132,000 tx/s:** each validator must receive 30 of 31 records, with 587 bytes of payload, signature and id, at 600 Mbit/s. The cluster carries half of that.
In the last phase the first 90% send 70% of the time and compute 63%, and the last three are the busiest members, whose uplinks are 70 to 85% full. There the cause is more work.
The validators send 816 bytes per record, of which 703 are batches with their parity and headers, and 59 are control traffic.

## What stands in the way

Nothing was tuned, so each row is a guess from these figures.

| Cost at p50 | Kind | Next step |
|---|---|---|
| About 100 ms above the limit until a proposal returns. Only 17 are spent at the ingress, and 23 at the sequencer | Waiting | Trace the rest: relays, loss, and the sequencer's wait for a batch's holders |
| The second round in 96% of the commits | The tail | Take the slow voters' wait for validity (up to 97 ms) off the first vote |
| 30 ms for batches and their validity at a voter | Waiting | Votes that do not wait for validity ([latency-breakdown.md](latency-breakdown.md)) |
| A starved validator with the busiest member gives a p99 of 8 s | The tail | Move its clients earlier, and spread them beyond its site |
| Half of the links' limit | Busy | Spread the relaying: at peak, validators in Europe send up to 510 Mbit/s, and those in Sydney under 100 |

## Method

Each validator has a virtual machine with 4 cores (AMD EPYC, family 25, with IFMA) and ext4. Eight more machines, one per site, run the clients, as in [the manual](../docs/remote-benchmarks.md). The MTU is 1,500, and 0.1% of the packets between
sites are lost. Traffic passes through a tunnel on the same cores, and the machines' speeds vary. The phases come from each validator's [stage histograms](../docs/monitoring.md#stages), whose samples are jobs, batches and blocks.

```sh
python tools/sample_machine.py $VALIDATOR_PID samples/sample-$N.jsonl.gz --start-time $START --duration-s 55   # on each validator's machine
python tools/time_breakdown.py report.json samples
```
