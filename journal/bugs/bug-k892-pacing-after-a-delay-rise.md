# K892: requests are slower for 10 s after a rise of the delay (open)

**Found by.** A model-made review of loosened tests.

**Symptom.** 10 s after every link gained 80 ms, a rotation delays a request by 740 ms, where the limit was 720. Removals, additions and planned stops miss their limits by 10 to 60 ms.

**Cause.** The added delay counts as queueing for 48 heartbeats, which lengthens the pacing interval (F8).

**Fix.** None was tried yet.

**Test.** `rotation_10_s_after_a_delay_rise_stays_within_nine_link_delays` is the expected failure.
