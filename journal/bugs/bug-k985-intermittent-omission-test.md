# K985: the test of an omitted timeline entry failed now and then

**Found by** CI, where `an_omitted_entry_is_returned_and_becomes_evidence` failed once.

**Symptom.** The reader had the true timeline, and no evidence. With 60 copies on one core, 72 of the first few hundred runs failed.

**Cause.** The test, not the product. It assumed that the reader asks its home validator, which lies. A timeline first confirms the head, and the reader then prefers the validators
of the first quorum that answered. If the liar was the last of four, it served no timeline, so there was nothing to prove.
`an_omitted_version_is_returned_and_becomes_evidence` had the same cause, and had been loosened with a loop.

**Fix.** Both tests force the order: one honest validator is stopped, so the liar is in every quorum, and no call is hedged. Each needs evidence from its first read, and the loop is deleted.
Both passed 600 of 600 runs under the same contention. The other tests with a lying validator address it directly, or repeat their read.

**Also found,** by running all tests of the node with 48 threads on two cores: `an_unknown_key_is_refused_finally_only_at_a_linearizable_head` started and stopped five clusters on the thread that
served their connections, which let the 5 s for authentication pass. It now starts them first.

**Two more,** which CI found beside other workloads:

- `addition_keeps_all_connections` and the other users of `change_set` counted every connection of a client. A client opens a standby connection 1 to 3 s after its first certificate, so a slow set change failed them.
  They now count those to the home validator, and fail on any refusal or failed stream that could make the client leave it.
- `a_server_without_a_lease_serves_only_its_status_set_changes_and_validators` expected the lease's error as a stream's second item. A commit's notification can follow the first range, which repeats its head.
  The test now skips ranges without entries.
- The black-box self-test altered the payload of the last entry read, and raised `KeyError` if that entry had none. It now selects a read that has a payload.
