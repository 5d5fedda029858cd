# K245: at a round trip of seconds, most terms failed

**Found by** the model-made test of slow links, as an apparent halt: with three of four validators and a round trip of 6 s, a client saw no commit in 120 s.

**Causes.**

1. Round trips counted as at most 1 s, so every timeout was too short. Blocks committed only now and then.
2. A reported height is up to a round trip old. Beyond 2 s of such lag a leader counted as failed.
3. By reading, at longer round trips every proposal would also be older than R5 permits.

It was no complete halt. The API answers `TIMEOUT` after 10 s, and that client then sent a new request instead of the same one.
The control connections stayed open, and the transport needed no change.

**Fix.** What a quorum's round trip exceeds 1 s by is added, without a cap, to the timeouts, the deadline, the permitted lag and a timestamp's
age (B7). It is the minimum of recent samples, so it ends with its cause. The timers for resending and for a leader check shrink with it.

| Real processes, three of four validators, after the first minute | Latency before | After | Failed terms in 140 s, before | After |
|---|---|---|---|---|
| Round trip of 4 s | 10 to 20 s | 6 to 8 s | 14 | 1 |
| Round trip of 6 s | 22 to 26 s | 9 to 12 s | 12 | 1 |

**What remains.** The deadline follows only after 48 heartbeats, so one term can fail after a sudden rise; the first requests took up to 35 s.
f near validators that answer heartbeats and do not vote still keep the timeouts short, as in K69. At 6 s, challenges (T4) time out.

**Tests.** `quorum_commits_within_three_round_trips_of_any_length` (4, 6 and 20 s) fails without the fix, and also without its part for the lag.
`slow_links_of_f_validators_extend_no_timeout` and `timeouts_shrink_when_a_fast_quorum_returns` guard the 5 s until commits resume.

**Cost.** While a quorum's links are that slow, a faulty leader is replaced later, and ledger time can lag further.
