# One script for a run on many machines, and one latency model

**Problem.** A borrowed cluster costs from its start, and each earlier run began with writing scripts for it. The last ones had three faults:
a load machine's steal time had its own format, a validator that was down or stopped had no sample at all, and `time_breakdown.py` could not read the collected files.

| Question | Choice | Rejected |
|---|---|---|
| How do machines agree on the start, and return results? | Each serves its own result files, and the others poll | A controller with a remote shell, which needs credentials and is one more thing to set up |
| Who records steal time? | `sample_machine.py` on every machine, for the whole run. A second without the validator's metrics keeps the machine's counters | One sampler per validator process, which left the outage and the load machines unrecorded |
| Counters across a restart | The longest stretch of one process. A validator with under half of the phase is listed with the load machines | Summing positive differences, which mixes gauges and counters |
| Two latency scripts, one for even load and one for Zipf load | One, with `--member-skew`. With skew 0 it gives the first one's 165 / 260, 273 / 332, 241 / 388 and 241 / 332 ms | Keeping both, with two copies of the quorum arithmetic |

The model's rows on `world.toml`, p50 / p99 in ms, with `--build-delay`:

| Rule | Calm | Ten down |
|---|---|---|
| Two rounds of q votes, each after a build | 275 / 461 | 520 / 832 |
| Header votes, and attestations of a majority | 257 / 422 | 418 / 577 |
| A random leader collects both rounds | 455 / 764 | 817 / 1,139 |

Rows of the earlier script that no design used were left out: leaderless slots, a fast path of n - 1 votes, and a third round for the head.

**Rehearsal** (model-made). Seven validators and four load machines in network namespaces, at 500 tx/s, with validator 0 crashed and validator 3 stopped for 150 of every 200 ms: 20,298 of 20,298
certified, no violation, and samples from all eleven. Two runs in one invocation passed too, the second with validators of release 0.5.0 and a pause. **The script has not run on separate machines in this form.**
