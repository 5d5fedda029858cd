# K852: resends of waiting records starved the whole client

**Found by** a model-made test of release 0.4.0.

**Symptom.** Beside 40 documents whose `after` is missing, on a slow uplink, an independent record got no timely outcome. Waiting records could also take all of `max_pending_requests`.

**Cause.** Each waiting record was resent after at most 1.2 s, with all its successors, and the oldest request is uploaded first. Permits were granted in arrival order.

**Fix.** All resends share a window of 64 KiB or one request, which grows by what commits (`flow/src/submitter/deferred.rs`). At most 8 test one predecessor, and the others follow once one
is recorded. Records with a predecessor take at most three quarters of the permits. Beyond that share, one gets a permit once it would wait for none (`client/capacity.rs`).

**Failed attempt.** With one probe for each predecessor, seven pipelines behind the same late record took a further round trip.

**Tests.** `resends_of_waiting_requests_do_not_starve_an_independent_one`, with one predecessor, distinct ones and a sequence, and `waiting_records_leave_capacity_for_their_predecessor`.

**Cost.** A large backlog behind a late predecessor doubles its window once per round trip. A pipeline has a quarter fewer requests in flight. `submit_signed` has no such share.
