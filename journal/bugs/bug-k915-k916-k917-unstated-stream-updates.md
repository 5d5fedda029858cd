# K915, K916, K917, K934, K942: an update that stated nothing about its stream was recorded on a rival's version

**Found by.** Four model-made tests of [the rewrite of pipelining](bug-k590-k760-k829-k838-guessed-predecessors.md) and of its corrections, on real processes. All but K917 are regressions.

**Symptoms.** An update was rejected, and its successor was still recorded.

| Id | The successor |
|---|---|
| K915 | Had an `after` that named a document, an update of another stream, an older update, or an append that had made a lower version |
| K916 | Had no expected version. It passed a refused or cancelled call, or a pending one with an unknown `after` |
| K917 | Followed an update that an ordered client had skipped |
| K934, K942 | Followed the retry of an earlier update, or 131,072 updates of other streams |

**Cause.** An `after` that did not make the expected version was completed by a guess: the client's preceding call of that stream. Three attempts refined the search for that
call (`earlier_updates.rs`), and each left or made another case.

**Fix.** That search is deleted. `ordering/admission.rs` has two invariants, for the SDKs and the gateway.

1. An update is recorded only behind its predecessors: its `after`, and the preceding update of each stream in its batch.
2. Without `version_observed` or such an update, the record in `after` has made each expected version. Its certificate shows that version, and the validators check that the
   stream still has it. So no record lies between the two, whatever any client remembers. Otherwise the update gets `VersionSource`, and is not sent.

An update now joins a chain only once its admission allows a link, so a link is only a way to send it early.

**Appends.** This order was [deleted later](bug-k971-k981-implicit-order-of-appends.md). The manual of 0.4.0 promises that an SDK's updates of one stream need not wait, are not reordered, and fail with a pending predecessor. So an update without an expected
version has one more predecessor, unless it states another: the client's preceding update of that stream (`stream_order.rs`). A call leaves that order if it says nothing about the
stream: a static refusal, a retry of a recorded id, or an append that is rejected, invalid or cancelled (K837 requires that). For the gateway, that manual says that concurrent calls have
no order and need `after`, so an append there has no other predecessor.

Only an `after` can name a later call. An update therefore skips a preceding call that waits for it (`wait_graph.rs`). If that call waits for a record that neither the ledger nor
the client has, two programs look the same: one in which another client records it independently, and one in which that record waits for this append. Passing loses the first one's
link, and waiting deadlocks the second. So the append is refused after 5 s, with the remedy.

| Option | Why not |
|---|---|
| A block rule: an update names the record that made the stream's version | The certificate of `after` and the version check prove the same, also on clusters of 0.4.0. The rule would save one look-up, and would not help appends |
| Require that the batch's preceding update has made the version too | Built first. A gap after a known version is a deliberate statement, and a wrong version in a batch lost its certified rejection |
| Refuse every append without a statement | It breaks every awaited append |
| An append follows only pending calls | A pipeline would lose its link whenever the rejection arrives before the next call |

**Tests.** `node/src/api/tests/pipelines.rs` has a case for each row, such as `an_after_must_have_made_the_expected_version_through_any_client`,
`an_append_behind_a_cancelled_one_awaits_the_call_before_that_one` and `the_retry_of_an_older_update_does_not_hide_a_failure`. In the property test `pipeline_programs.rs`, a call may wait only while
its own `after` has no entry. `mixed_pipelines.rs` mixes appends, wrong `after`s, shuffled batches and repetitions, with a limit of 8 pending requests.

**Cost.** An expected version with an unrelated `after` now needs `version_observed`. An `after` that another client has submitted takes a look-up, and up to 1 s more if it is not recorded yet.
After a failed update with an expected version, an append needs `version_observed`, also if the caller has read that error: the calls are those of a pipeline.

The table has one stream's updates per second from the Python SDK, with 400 bytes each, against four local validators. The runs alternate, at load averages of 48 to 87 on 32 cores.
The earlier SDK is a release build and this one has `opt-level = 1`, so they bound the cost and do not isolate it. This one took 126 to 142 µs of processor time per update in a batch, against 109 to 134.

| Program | Before | After |
|---|---|---|
| One `submit_many` of 20,000 | 3,852; 7,351; 10,824 | 6,337; 7,402; 8,986 |
| 20,000 separate calls with `after` | 2,691; 3,453; 3,526 | 2,719; 3,474; 3,077 |
| 2,000 separate appends, which are linked again | 45; 43; 48 | 2,709; 4,114; 4,018 |

**Scripts.** Two reproductions expected `PredecessorFailed` for an unrelated `after` (K934, K942); their copies expect the refusal, and still require that nothing is recorded.
That of K833 sets `version_observed` on its first updates.
