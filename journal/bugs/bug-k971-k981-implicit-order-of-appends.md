# K964, K966, K971, K979 to K982: the implicit order of appends

**Found by.** Model-made tests of two rounds of fixes ([K915](bug-k915-k916-k917-unstated-stream-updates.md), [K963](bug-k963-k971-appends-and-retries.md)), on real processes.

**Symptoms.** An append passed a failed update (K981), was refused for a record that was on its way (K964), or waited behind unrelated calls (K966, K979, K980). A retry overtook its batch (K982).
An update was recorded although its `after` had got a conflict, if that had no streams (K971).

**Cause.** An append followed its client's preceding update of the stream. That was the last guess about a caller's intent. It needed a per-stream order of all calls, a queue in Python that preserved it, a search for
cycles through retries, and a timeout. Each round of fixes added cases.

**The rule.**

1. A record follows another only through `after`, one batch or file, or an ordered client. It waits for no other call, and a retry follows only what it states itself.
2. An update needs the content that its client was given for each predecessor. For `after`, that is the last earlier call with that id, with or without streams.
3. An append that states nothing about its stream is refused while its client has a pending update of that stream with an expected version, or the last one has failed. So a pipeline that follows the manual of 0.4.0 never
   loses its link silently. Timing can turn an acceptance into a refusal, and cannot change what a record builds on.
4. An earlier update of a batch is no predecessor of one that it waits for through `after`.
5. A call that waits holds only a permit of the waiting share, and never keeps a later record of its batch from starting.

**Fix.** `stream_order.rs`, the 5 s timeout and Python's queue outside ordered mode are deleted. `conditional_updates.rs` has rule 3.

| Id | Change |
|---|---|
| K964 | No timeout is left |
| K966 | A Python batch starts 64 records at a time. If it has an `after` and the first of those has not started for 1 s, it starts more ([K998](bug-k998-stalled-batch-starts-all-records.md)). The limit of 64 concurrent signatures has moved into `SubmissionBatch` |
| K971 | The client lists calls without streams too. No block rule can help: `after` is an id, and only the client knows which content its caller meant. A record without streams still follows any record with that id, as 0.4.0 documents |

`find_competitor` scanned all earlier calls of a stream, so a batch in reverse order took quadratic time. It is now two range queries.

| Option | Why not |
|---|---|
| Delete the order with no refusal | "Create, then append" in concurrent calls worked with 0.4.0, and would silently be reordered |
| Start all records of a batch at once | Each that finds the waiting share full looks its `after` up, which an ordinary large batch must not cost |
| Sort a Python batch by `after` | A cycle through another call would remain |
| A refused retry waits for its first call | It then waits for a record that it does not name ([K979](bug-k979-retries-take-reserved-permits.md)) |

**Tests.** `pipelines.rs` has a case for each rule. In `pipeline_programs.rs`, a call may again wait only while its own id and its own `after` have no entry. In `test_streams.py`, the expected failures of K966, K971, K980 and K981 are plain tests.

**Cost.** Concurrent appends in separate calls have no order; 0.4.0 linked them, although its manual promised a link only to "a pending update of an earlier version". After a failed update with an expected version, an append needs a statement.
An update whose `after` is a pending record without streams is sent one commit later. A program that accepts a conflict must omit it from the next update's `after`.

**A pipeline across two gateways** committed 1.5 updates a second, which was a stall. Each gateway must see the record in `after` before it sends an update, and polled for it with a delay that had grown to 1 s. Now the end of one wait
resets the delay of the stream's next version (`version_waiters.rs`, with a unit test). Such a pipeline still takes a commit and a look-up for each update.

The table has records per second against four local validators, with 400 bytes each from the Python SDK. The runs alternate on four cores that a compiler shared. The earlier programs are release builds and these are
debug builds, so the figures bound the cost and do not isolate it.

| Program | Before | After |
|---|---|---|
| One `submit_many` of 20,000 updates of one stream | 4,578; 7,759; 3,109 | 5,603; 5,246; 4,283 |
| 20,000 separate updates with `after` | 2,650; 3,752; 2,184 | 3,022; 4,891; 2,777 |
| One `submit_many` of 20,000 records without streams | 11,654; 18,438; 10,718 | 9,017; 15,904; 8,916 |
| 60 updates through two gateways in turn | 1.8; 1.4; 1.8 | 21.7; 39.0; 28.4 |

**Scripts.** Three reproductions of these bugs require the deleted order. Those of K964 and K980 now get the refusal of rule 3, and that of K982 the order of rule 1.
The others of the reproductions about pipelines, results and waiting records pass; that of L14 was not run.

**Seeds.** `mixed_pipelines.rs` passed 1,000 seeds. Two runs of 2,000 seeds of `pipeline_programs.rs` did not finish: each reached the test's timeout of 60 s, after 13 and 14 minutes with no false outcome, while the load average was above 400.
At that load, 6 of 20 runs of its 8 default seeds timed out too, with 8 copies on 4 cores at a low priority. In five of them the test's own polling loop ran at most 18 times in 30 s, and calls without any predecessor were pending, which
indicates starved processes. A third run, at normal priority and a load average of 100 to 200, passed all 2,000 seeds in 28 minutes. The test prints a call that is pending after 30 s.
