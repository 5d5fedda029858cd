# K1008: a disk stall's duration stayed in the timeouts

**Found by** a model-made test of [K968's fix](bug-k968-terms-fail-on-slow-disks.md), on real processes. It was a regression of that fix.

**Symptom.** All disks blocked for 8 s, and all but the sequencer's recovered. Commits paused for another 17 s.

**Cause.** Two syncs that waited in one stall counted as two slow ones. A validator then deferred, for three times the stall, the only sync that could show the recovery, so the commit timeout stayed that long.

**Fix.** A sync counts as slow again only for the time since the previous one ended. The deferral lasts at most 3 s, which also covers disks that were slow and then recover.

**Test.** `one_stall_defers_no_measuring_sync` and `slow_syncs_defer_the_measuring_sync_for_a_limited_time`. A test in the load simulator also passed without the fix, in 24 variants, and is deleted.

**Cost.** If syncs take over a second for good, a vote can again wait for a measuring sync. The tests of slow disks pass unchanged.
