# K319: a distant validator was elected sequencer, and replaced 3 s later

**Found by.** The model-made test of the consensus fixes. It is a regression of K293's fix, and was in no release.

**Symptom.** A quorum was 10 ms apart, and f validators 200 ms away. After a rolling restart of the near ones, each distant one was
elected and aborted in turn, with no fault.

**Cause.** The election ranked recent aborts above latency, so it chose a validator whose links the complaint already counted as slow.

**Fix.** Slow links rank after convictions and before aborts, with the complaint's threshold. The election judges a candidate by its
nearest q − f validators instead of q. False reports lengthen at most f of an honest candidate's links, and shorten none of them, so they
cannot exclude one that is near a quorum. Only a voter checks the choice, for a new proposal, so stored seals replay unchanged.

**Test.** `rolling_restart_elects_no_sequencer_with_slow_links` and `false_reports_exclude_no_honest_candidate_with_fast_links`. With four
real processes, no switch followed the restarts.

**Cost.** A near validator with recent aborts now precedes a distant one without any. One that is near q − f validators but far from a
quorum could still be elected and replaced, because the reports cannot distinguish it from a fast validator whose links f others have
lengthened. Since K323's fix it excludes itself. `rolling_restart_elects_no_sequencer_that_is_near_only_f_others` fails without that.
