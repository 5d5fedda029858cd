# K983: a superseded copy held back the successors of its id

**Found by.** A model-made test on real processes. It is a regression of [K852](bug-k852-resends-starve-client.md)'s fix.

**Symptom.** A record waited in a gateway for its `after`, and was then recorded from a copy with another `after`. Its successor got 504 for 286 s.

**Cause.** A request is deferred while any copy of its predecessor is. The superseded copy was resent only behind its own predecessor, and that resend was dropped while any copy of that one was deferred. A caller's retries kept one deferred at all times.

**Fix.** A resend is dropped only if the very request that caused it is deferred again. A certificate makes the other copies of its id due. And every deferred request is resent after 10 s with the lowest priority, because another client may have
recorded it, and the resends behind a missing record reach only as far as their window.

**Test.** `a_superseded_copy_does_not_hold_back_the_successors_of_its_id` in `flow/tests/rules/superseded_copies.rs`, which fails without the fix.

**Cost.** A sequence behind a missing record is uploaded again every 10 s, within the window of the resends. Unmeasured.
