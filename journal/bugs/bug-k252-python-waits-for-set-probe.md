# K252: Python submissions waited for a periodic probe to learn rotated keys

**Found by.** The model-made history test, under continuous crashes and set changes.

**Symptom.** Three submissions stalled for 5.6 to 6.3 s while the ledger grew. Around each, three or more of the four validators rotated their keys.

**Cause.** A handshake with an unknown key counted only as a failure. The new set came from a probe every 3 s, which ends at the first answer, even
that of a lagging validator. The stalls match two such intervals, but the run has no client log that proves this cause.

**Fix.** A stream that fails for an unknown key asks that address for its set changes at once. The Rust SDK had the same delay and has the same
fix, with the test `an_unknown_server_key_starts_a_set_query_before_the_first_probe`.

**Test.** `test_a_submission_learns_rotated_keys_without_waiting_for_a_probe`, which failed before. One similar history run with the fix and one without it had no stall
over 3 s. They had 12 and 18 set changes, and the original had 50.

K289 is a second cause, which we could repeat.

**Cost.** Two more handshakes after each such failure.
