# K540: clients waited up to 20 s after the quorum had returned

**Found by** a model-made test of release 0.4.0.

**Symptom.** After a long outage, a client whose own validator stayed cut off was late to find the others.

**Cause.** `Router::choose_validator` opened a new connection only every 8 s, even if the last had failed, and could choose the same validator again. Only one refusing validator kept its stream.

**Fix.** After a failed connection, or the refusal of a validator that is starting, the next follows within 1.5 s, and none is spent on an open stream. The streams of f + 1 refusing validators stay open and are retried in turn.
With over three, a round would exceed 5 s, so each also gets a status query every 2 s (`refusers.rs`). The first fix kept only three, which left 3% of clients waiting if 10 of 31 validators stayed cut off.
A shorter interval for all would multiply the handshakes that K364 reduced.

**Tests.** `a_refusal_of_a_starting_validator_does_not_delay_the_next_connection` (the first fix missed that case, and one of 12 real clients took 8.3 s), `a_client_finds_the_quorum_within_5_s_after_a_long_outage`,
`a_client_finds_a_returning_quorum_within_5_s_if_the_last_f_refusers_stay_cut_off` (6.5 s with three streams) and `a_client_whose_last_refusers_stay_cut_off_finds_a_returning_quorum_within_5_s`.

**Cost.** During an outage, each waiting client keeps up to f + 1 connections, and with 31 validators sends 5 status queries a second. It opens no more connections than before. The load on real validators is unmeasured.
