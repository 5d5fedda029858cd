# K590, K760, K829 to K833, K835 to K838, K661: the client guessed what an update builds on

**Found by.** Model-made tests on real processes.

**Symptoms.** In seven ways, a pipelined stream update was recorded on a rival's version, with no fault. In four more, a valid one was refused or waited for five minutes.

| Id | Trigger |
|---|---|
| K590, K830 | Another task read the predecessor's error, or `submit_many` raised another stream's |
| K760 | The successor reached another gateway |
| K829 | Another task of the client had a pending update of the same version |
| K831, K832, K833 | The predecessor never reached the routing table, or reached it late: an ended batch, a generator, an invalid `after` |
| K835 | The successor arrived first, and its predecessor then waited for it |
| K836, K837 | A local failure refused a later update, although the predecessor was recorded elsewhere or was none |
| K838 | A retry joined the pending request, and so kept its mistaken `after` |
| K661 | A dropped failure stayed in memory |

**Cause.** `StreamRoutes` inferred the predecessor from stream names, versions and [who had read an error](bug-k590-unread-failures.md). The calls
"expect 0, expect 1" are the same for a pipeline and for a new attempt, so no inference is right.

**Fix.** `StreamRoutes` and the read markers are deleted. `Record::check_version_source` refuses an expected version above 0 unless the record has `after`,
`version_observed`, or an earlier update in its batch, file or ordered client. [The admission](bug-k915-k916-k917-unstated-stream-updates.md) lists a call's predecessors when it starts, and the outcome is
a function of their results. A chain only sends the update early. If it fails the update for a reason that this function does not have, the update is sent by itself.

The gateway keeps no state about records (`submit_isolated`). Validators report the successor of a rejection only as "predecessor missing", so the client looks such ids up,
at most once a second, and fails the request from the ledger alone. Every replica so answers 424.

| Option | Why not |
|---|---|
| `after` names only an id in the SDKs too | The pipeline that the manual advised would lose its protection against a changed predecessor (L24), and the third update behind a rejection would wait for its expiry |
| Only a pending call gives `after` its content | The outcome would depend on whether the conflict arrived before the next call. So a client keeps its last 65,536 to 131,072 failed ids |
| The same memory in the gateway | The answer would depend on the replica |
| Fail the successor of an invalid or unsigned call at once | That call says nothing about the ledger. Its content is compared instead ([K1021](bug-k1021-k1022-invalid-calls.md)) |
| Among competitors in a batch or file, build on the winner | "Cancel, amend, pay as amended" would pay on the cancellation. The preceding update is the predecessor |

**Tests.** `random_pipelines_get_true_outcomes_and_build_only_on_what_they_state` (`node/src/api/tests/pipeline_programs.rs`; `KIRAVALE_SEED_COUNT` gives more seeds),
one case per rule in `pipelines.rs`, `clients/python/tests/test_streams.py`, and two in `system_tests/test_gateway.py`.
On the earlier client, the property test fails because calls wait although their predecessors are recorded. It also found a bug in this fix: an update got `Closed` when the
clone that had sent its predecessor was dropped (`an_update_outlasts_the_client_of_its_predecessor`).

**Cost.** Programs that pipelined separate calls without `after`, or that send an observed version, are refused until they state that. Separate calls *without* an expected
version are no longer linked, which [K916](bug-k915-k916-k917-unstated-stream-updates.md) corrects. The successor of a record that is only absent waits for its expiry at a gateway, where one replica used to answer 424.

Each update also has a task. One `submit_many` of 20,000 updates of one stream, 400 bytes each, gave these rates per second in alternating runs against four validators of 0.4.0.
The load average was 150 on 32 cores and the builds differ, so they do not isolate the cost.

| Python SDK | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.4.0, release build | 7,287 | 6,070 | 6,483 |
| This fix, at `opt-level = 1` | 4,341 | 7,718 | 4,856 |
