# L12, L22: latency of streams and memory at peak load (open)

**Found by** model-made benchmarks of release 0.4.0.

| Id | Symptom | Suspected cause |
|---|---|---|
| L12 | `peak_streams.toml` carried 26,000 to 32,000 tx/s with a p99 of 29 to 40 s on one machine. It did not show at 30,000 tx/s on idle processors | The offered load exceeded that machine, whose builders look up cold streams on their own threads |
| L22 | At peak load, memory was 50% above that of release 0.3.0 | Not traced |

**After the other fixes,** one run of `peak_streams.toml` carried 34,105 tx/s with a p99 of 26 s on a saturated machine. Memory at peak load [equals that of 0.4.0](../cost-of-the-fixes-0.5.md#all-fixes-together).

With the fixes of 0.5.0, one run of `peak_streams.toml` carried 34,105 tx/s with a p99 of 26 s, and [memory at peak](../cost-of-the-fixes-0.5.md) equals that of 0.4.0.

**Fix.** None was tried. No run has shown a halt, a lost request or memory without a bound.

**Test.** None. Both are figures of a saturated machine, so the workloads are their only check.
