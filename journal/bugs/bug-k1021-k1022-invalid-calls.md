# K1021, K1022: an update passed an `after` because of an invalid call

| Id | Found by | Symptom | Cause |
|---|---|---|---|
| K1021 | A model-made test on real processes | An oversized revision of a recorded invoice got `FormatError`. The update that named it was recorded on the old invoice | An invalid call was skipped, so any record with its id sufficed |
| K1022 | A model-made reading of `store_result`, and then a test | Behind two invalid calls with its id, the conflict of a pending call was dropped, and an update passed it. An invalid call could also revive the conflict of a superseded one | Only the last pending call of an id was listed, with a pointer to one that it hid |

**Fix.** The last earlier call with an id decides, whether it is valid or not. The index lists all pending calls of an id, and a result supersedes the earlier ones. An update compares the
ledger with the content of an invalid call, as with that of a cancelled one, whatever a later call with that id records. An invalid trade id is not compared, so its correction by another process still admits the update.

**Tests.** `invalid_calls_with_its_id_do_not_hide_the_conflict_of_a_pending_call`, `an_invalid_call_does_not_revive_the_conflict_of_a_superseded_call` and `after_covers_the_content_of_an_invalid_call`.

**Cost.** An update that was made behind an invalid call fails if a correction changes the payload, and must be repeated. A client remembers invalid calls among its last 65,536 failures.

**A lead that did not reproduce.** A record without streams whose `after` is a rejection can take a permit outside the waiting share. It keeps that only for one look-up, like any record of a backlog.
Behind 20,000 such records and 4,096 permits, an independent record took 0.2 s, and behind 100 with 8 permits 0.3 s (one run each, on a loaded machine).
