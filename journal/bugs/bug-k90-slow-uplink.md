# K90: a backlog behind a slow uplink grew for ever

**Found by.** The model-made client test.

**Symptom.** At 60% of 4 Mbit/s, the backlog of a 15 s outage grew from 23 to about 80 documents in 100 s, in both SDKs.

**Cause.** Credit reflects the validator's lane, so the whole backlog went into the client's send buffer and counted as sent.
Each validator then looked late, and the client moved and resent everything.

**Fix.** When a client leaves a validator that was still delivering certificates, or leaves the third in a row, it limits its
bytes in flight to 256 KiB. Timely certificates raise the limit, late ones lower it, and at 8 MiB it ends. A faulty validator
can imitate a slow link, so after 15 s at the limit new requests go to another, with nothing resent. A ping now allows for an
upload at 2 Mbit/s instead of 4.

The same backlog peaked at 33 (Python) and 28 (Rust), and was gone within 100 s. A limit from the start was rejected, because
it would delay every burst on a fast link.

**Test.** `backlog_behind_a_slow_uplink_drains` in `crates/flow/tests/rules/failover.rs`: without the limit, three of its
nine cases keep a backlog. For Python, `test_after_repeated_timeouts_a_backlog_is_not_uploaded_at_once` in
`clients/python/tests/test_links.py`, which fails without it.

**Cost.** The first backlog on a slow link is still partly uploaded twice: 1.4 bytes per certified byte in that run. A client
with a 256 KiB upload leaves a silent validator 0.5 s later. A faulty validator can hold a limited client at about 2 Mbit/s
for 15 s.
