# K10: at peak load, requests wait over 5 s after a pause of commits (open)

**Found by** model-made runs of `key_rotation.toml`, and of an outage on [real machines](thousand-machines.md).

**Symptom,** simulated with all 31 validators down for 6 s at 40,000 tx/s. Commits resume 0.8 s after the restart, and reach 95,000 tx/s. New requests of
the second and third seconds after it still wait up to 6.9 and 5.9 s, with medians of 3.0 and 2.3 s. The p99 of the run is 10.5 s.

**Cause.** New requests queue behind the backlog, which drains only at the spare capacity. No protocol removes that. We did not trace why
the slowest wait over twice the median, and attempted no fix.

**Test.** `requests_after_an_outage_at_peak_load_commit_within_5_s` is expected to fail. The key rotation has no test: the load simulator has no set
changes, and real processes at that load need a whole machine.
