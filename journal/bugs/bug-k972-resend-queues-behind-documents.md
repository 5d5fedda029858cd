# K972: a resend queued behind those of waiting documents

**Found by.** A model-made test of [K852](bug-k852-resends-starve-client.md)'s fix, on real processes.

**Symptom.** Beside 1,000 documents with distinct missing `after`s, a small record committed 18 to 28 s after its own predecessor.

**Cause.** All resends had one queue, and each document filled the window for a round trip.

**Fix.** Requests below 16 KiB have a queue and a window of their own.

**Test.** `a_small_resend_does_not_queue_behind_those_of_documents`.

**Cost.** Up to 64 KiB more are in flight. A waiting document still takes its turn among the others; a look-up of the predecessors instead of resends would end that, and was not tried.
