# K972: a resend queued behind those of waiting documents

**Found by.** A model-made test of [K852](bug-k852-resends-starve-client.md)'s fix, on real processes.

**Symptom.** Beside 1,000 documents with distinct missing `after`s, a small record committed 18 to 28 s after its own predecessor.

**Cause.** All resends had one queue, and each document filled the window for a round trip.

**Fix.** Requests below 16 KiB have a queue and a window of their own. A document still took its turn among all others, so the look-up that finds rejected predecessors now also
covers those of all deferred documents. A document whose predecessor is recorded is resent first.

**Test.** `a_small_resend_does_not_queue_behind_those_of_documents`. Its document took 15 s without the look-up.

**Cost.** Up to 64 KiB more are in flight. The look-up has one id for each waiting document, at most once a second.
