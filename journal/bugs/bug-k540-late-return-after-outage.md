# K540: clients waited up to 20 s after the quorum had returned

**Found by** a model-made test of release 0.4.0.

**Symptom.** After a long outage, a client whose own validator stayed cut off was late to find the others.

**Cause.** `Router::choose_validator` opened a new connection only every 8 s, even if the last had failed, and could choose the same validator again. Only one refusing validator kept its stream.

**Fix.** After a failed connection, or the refusal of a validator that is starting, the next follows within 1.5 s, and none is spent on an open stream. The streams of f + 1 refusing validators, and at most three, stay open and are retried in turn.
A shorter interval for all would multiply the handshakes that K364 reduced.

**Tests.** `a_refusal_of_a_starting_validator_does_not_delay_the_next_connection` (the first fix missed that case, and one of 12 real clients took 8.3 s), `a_client_finds_the_quorum_within_5_s_after_a_long_outage` and `a_client_whose_last_refusers_stay_cut_off_finds_a_returning_quorum_within_5_s`.

**Cost.** Up to two more connections for each waiting client during an outage. With over 9 validators, a client whose three all stay outside the quorum still waits 8 to 10 s for each further attempt:
3% of clients if 10 of 31 stay cut off. Retrying 11 streams would need 11 times the connections and requests.
