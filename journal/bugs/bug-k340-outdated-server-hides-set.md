# K340: one outdated server hid a later validator set

**Found by** the model-made client test (1 and 2), and a search for the same mistake (3 to 5).

**Symptom.** The reader lacked a set change, and so did the cut-off validator or replica that it asked first.

1. `audit compare` ended at that server's head, omitted the new validator, and exited with 0.
2. `search_request_id`, and so the console, denied a record of the new member.
3. If all other validators had rotated their keys, streams of both SDKs stayed at the outdated head.
4. `status` then showed those validators as failed, and did not update `validator-sets.json`.
5. Python's `submit_evidence` called a current key unknown if the first server knew only some of the changes.

**Cause.** 1 and 2 chose their validators or members after one server's head, and kept them when later calls revealed a set. 1 also ignored
failed head queries. 3 and 4 asked servers with unknown keys for changes only once no server answered. 5 stopped at the first change.

**Fix.** The search and the head queries of `audit compare` start again in each set that they learn. A head query has three attempts, and its
failure is a missing answer. With at most f answers, `audit compare` and `status` call `update_validator_set`, which asks all addresses until a
quorum of the newest set has no change. Python's `submit_evidence` does the same. A follower asks a validator whose head query fails for changes.
`get_latest_head` was no option, because these reads work without a quorum.

**Tests.** All 8 cases of `test_outdated_servers.py` fail without the fix.

**Cost.** `audit compare --validator` makes one small call to every validator. With at most f answers and no reachable quorum, `audit compare` waits
up to 4 s longer. A hung validator's retries precede the download instead of overlapping with it.
