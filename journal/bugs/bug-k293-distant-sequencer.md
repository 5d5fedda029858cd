# K293: a sequencer behind a slow link was never replaced

**Found by.** The model-made test of histories.

**Symptom.** With 400 ms added to the sequencer's packets, closed-loop writers got 9 commits/s, and 31 to 56 with `pin_bft_mode`.

**Cause.** The fix of K80 covered only a slow disk. A delay within the deadline caused no complaint.

**Fix.** The same complaint now follows if the sequencer's unloaded round trip to a quorum exceeds 1.5 times the current one that a quorum
reports, plus 100 ms. Load raises only the second value. If over f validators are that distant, every quorum is too, and nobody complains.

**Test.** `slow_links_abort_once_and_only_at_the_sequencer`. In one run of real processes the writers got 31 commits/s, and 24 with `pin_bft_mode`.

**Cost.** The replacement takes 48 heartbeats and 3 s, and a smaller delay still lasts. Faulty validators that every near quorum needs
can make an honest sequencer appear distant. They could end its epoch before too, but now it gets the backoff.
