# K983: a superseded copy held back the successors of its id

**Found by.** A model-made test on real processes. It is a regression of [K852](bug-k852-resends-starve-client.md)'s fix.

**Symptom.** A record waited in a gateway for its `after`, and was then recorded from a copy with another `after`. Its successor got 504 for 286 s.

**Cause.** A request is deferred while any copy of its predecessor is. The superseded copy was resent only behind its own predecessor, and that resend was dropped while any copy of that one was deferred. A caller's retries kept one deferred at all times.

**Fix.** A resend is dropped only if the very request that caused it is deferred again. A certificate makes the other copies of its id due. And every deferred request is resent after 10 s with the lowest priority, because another client may have
recorded it, and the resends behind a missing record reach only as far as their window.

**Test.** `a_superseded_copy_does_not_hold_back_the_successors_of_its_id` in `flow/tests/rules/superseded_copies.rs`, which fails without the fix.

**Cost.** A sequence of small records behind a missing one is uploaded again every 10 s, within the window of the resends. The first fix did so for documents too, and 200 of them took 9.2 MB/s instead of 0.95.
A document is now sent once that way, and then waits for the look-up of its predecessor (`a_document_behind_a_deferred_one_is_overdue_only_if_it_was_never_sent`).
