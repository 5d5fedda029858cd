# K11: processor use and memory grew during the soak (no leak found)

**Found by** the model-made [soak](../soak.md) of two hours: processor use at 10 tx/s rose by 40%, and the largest RSS from 283 to 532 MB.

**The second run.** `soak.toml` ran once at f616e94, on eight virtual processors of its own, with data on tmpfs. Other work used the other 24.
All 2,472,335 requests were certified through 124 switches, with no violation and a longest commit gap of 2.77 s. The run is **invalid**: eight
processors cannot carry the bursts, whose p99 was 20 to 40 s, and the p99 schedule lag was 7.6 s. The calm phases still show the trend.

| Median per ten minutes | Values |
|---|---|
| Cores of all validators | 4.5, 4.8, 4.5, 5.5, 5.7, 6.0, 6.0, 4.6, 5.3, 5.6, 6.0, 6.0 |
| Largest RSS, MB | 93, 307, 347, 364, 384, 370, 386, 387, 438, 401, 412, 413 |
| File descriptors | 225, 270, 292, 318, 309, 327, 329, 334, 315, 339, 325, 337 |

**Processor time** does not follow uptime: after 70 minutes it fell back to its first value. We also sampled every thread each 10 s. Between the
first and last window, the median validator went from 84 to 81 ms/s in its transport and from 37 to 35 in its core. Only the scrub rose, from 1 to
about 11 ms/s, once there was a ledger to read, and then stayed there. In between, all threads rose and fell together. We attribute that to the other
work on the host, but did not measure it.

**Memory** does not follow uptime either. The validators that never restarted had 277 to 353 MB of anonymous memory in the last window, and their
median did not rise in the last 40 minutes. Those that had restarted over 20 minutes earlier had 295 to 342 MB. A leak would separate the two groups.

**Fix and test.** None, because no defect showed. Two hours cannot exclude a leak of a few MB per hour, and no valid soak has run.

## A valid soak

`soak_seven.toml` ran at fcb6b2b7, with priority on twelve processors of a busy machine and data on tmpfs. Its p99 schedule lag was 16 ms, and it had no violation.

| Median per ten minutes | Values |
|---|---|
| Cores of all validators | 0.52, 0.65, 0.65, 0.67, 0.71, 0.68, 0.66, 0.72, 0.70, 0.75, 0.74, 0.87 |
| Largest RSS, MB | 113, 448, 538, 593, 608, 633, 638, 649, 687, 701, 717, 729 |
| File descriptors | 577, 1153, 1158, 1400, 1104, 1201, 1245, 1230, 1342, 1215, 1252, 1325 |

The RSS rose in every window, by about 17 MB per burst of 200,000 records in the last 80 minutes. An index that is not yet flushed could explain that, but no heap profile was taken, so K11 stays open.
