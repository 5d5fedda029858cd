# K915, K916, K917: an update that stated nothing about its stream was recorded on a rival's version

**Found by.** A model-made test of [the rewrite of pipelining](bug-k590-k760-k829-k838-guessed-predecessors.md), on real processes. K915 and K916 are regressions.

**Symptoms.** A rival had created the stream, and the client's creation was rejected. Its successor was still recorded if its `after` named a document or an update of
another stream (K915), if it had no expected version (K916), or if an ordered client had skipped the creation (K917).

**Cause.** Something that is no recorded update of the stream counted as a statement about it: any `after`, the absence of a version, or a skipped call.

**Fix.** Only an update of the same stream is a statement about it.

| Caller | Without a statement |
|---|---|
| Unordered SDK client | The update awaits the client's preceding update of the stream (`ordering/earlier_updates.rs`), and gets `PredecessorFailed` if that has failed. Nothing is linked, so the rule can only delay or refuse. Failures are remembered, so the timing of their replies does not matter |
| Ordered client | A skip removes the update's streams from `lowest_versions`, so the next version above 0 is refused |
| Gateway | It waits for the entry of `after`, and answers 400 unless that updates the stream (`client/isolated_calls.rs`) |

| Option | Why not |
|---|---|
| Refuse every update without an expected version or a statement | It breaks every awaited append |
| Await only a pending call | A pipeline would lose its link whenever the rejection arrives before the next call |
| Always wait for the preceding call | Appends with `after` that arrive in reverse order would deadlock, as in K835 |

**Tests.** In `node/src/api/tests/pipelines.rs`: `an_update_that_states_nothing_about_its_stream_fails_with_the_preceding_call`, `a_failure_outlasts_other_updates_and_reads_until_a_version_is_observed`,
`a_skipped_update_is_no_source_of_a_version` and `an_isolated_update_needs_an_after_that_updates_its_stream`. The property test has the styles `Unrelated` and `Unconditional`.

**Cost.** Separate updates of one stream without a statement take one round trip each. After a failed conditional update, an append needs `version_observed`, also if the caller
has read that error. At the gateway, an update with `after` takes a look-up, and up to 1 s more if it arrives before its predecessor is recorded. A client keeps two more maps of at most 131,072 entries.

**Second attempt.** A model-made test of that fix found two more cases, both regressions from release 0.4.0.

| Case | Fix | Test, which fails without it |
|---|---|---|
| `after` named an older update of the stream, such as its creation | Only an update that makes the expected version is a statement. The gateway refuses one that makes a lower version | `an_older_update_is_no_source_of_a_version`, `an_isolated_update_needs_an_after_that_makes_its_version` |
| An append passed a refused update while that was pending, and so the rejected creation before it | The search continues behind a refused update, as it did behind a completed one | `an_append_behind_a_refused_update_awaits_the_call_before_that_one` |
| That change made a retry with an expected version await its own successor, if its `after` named an append | A retry passes the appends behind its first call | `a_retry_does_not_await_the_append_behind_its_first_call` |

**Still open.** The rules have again grown by cases. The common cause is that a call's result does not always imply those of its predecessors.

- The gateway does not know which version an update without an expected version has made, so it accepts that as any version's source.
- An SDK client that has no earlier update of the stream accepts any `after`.
- By reading: an append passes a cancelled pending append, and with it that one's predecessor.
- An ordered Python client that skips an unsent update keeps that stream as a source: see [K920](bug-k920-unsent-changed-update.md).
- An update without an expected version does not wait for a pending one, other than a creation, whose `after` names no update of its client: that `after` may lead to the later call.
  The expected failure is `an_update_without_an_expected_version_awaits_one_with_an_unrelated_after`.
- The gateway has no order of calls, so it cannot refuse an update without an expected version behind a failure.
- Only the preceding call counts. If another task of the client records an update of the stream in between, the successor follows that one.
