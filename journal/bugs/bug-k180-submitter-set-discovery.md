# K180: a client that only submits never learned a set with only new keys

**Found by.** The model-made test of the client fixes.

**Symptom.** After all four validators had rotated their keys, every submission with the older files timed out until a
read was made.

**Cause.** Only reads and followers asked for set changes under an unknown key.

**Fix.** While submissions have no outcome, both SDKs ask one address every 3 s, each in turn. A timer also covers
silent validators and expired requests, which produce no stream failure. Asking all addresses at once was rejected,
because every client would do so in every outage.

A dead address cost a whole turn, so up to 90 s passed with 31 validators. A probe now continues until one address answers: at once after a
failure, and with twice the calls after each second of silence (`one_probe_for_a_later_set_passes_failed_and_silent_addresses`, in both SDKs).

**Test.** `test_submissions_learn_a_set_in_which_all_keys_are_new` in `clients/python/tests/test_reads.py`.

**Cost.** A stalled client opens up to two connections every 3 s to an address that answers, and to each dead one before it. The first submission with such stale files takes over
3 s.
