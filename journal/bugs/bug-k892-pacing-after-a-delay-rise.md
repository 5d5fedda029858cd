# K892: requests are slower for 10 s after a rise of the delay (open)

**Found by.** A model-made review of loosened tests.

**Symptom.** 8 and 9 s after every link gained 80 ms, a rotation delayed a request by up to 1,020 ms, against at most 740 ms later.

**Cause.** The added delay counted as queueing for 48 heartbeats, which lengthens the pacing interval (F8).

**A wrong guess.** The expected failure rotated after 10 s and required 720 ms. Its 740 ms were not this bug: they stayed with the queueing delay forced to zero,
and also occurred 18, 22 and 27 s after the rise. That test measures in steps of 20 ms, and the limit had no room for one.

**Failed attempt.** We counted a rise as a longer route if the last 16 samples shared it, and it was over four times their spread. That passed the test, and the other tests of distant links with a
warm-up of 10 s. But the queue of a full link is steady too, so the rule also acted while colluders flooded the links. Together with a first version of K263's fix, one seed of
`relayed_chains_with_a_full_pipeline_cause_no_stall` then delayed a request by 5.3 s, against 1.6 s with neither and 2.7 s with this rule alone. That test varies much between seeds, so the harm is not proven. We removed the
rule, because it gains 0.3 s of latency for a few seconds. Round trips alone cannot tell a longer route from a standing queue.

**Tests.** `voter_rotation_8_s_after_a_delay_rise_stays_within_nine_link_delays` and its counterpart for the sequencer are the expected failures. They were one test with the cases at 10 s, which
therefore never ran. Those are now `rotation_10_s_after_a_delay_rise_stays_within_nine_link_delays`, which passes.
