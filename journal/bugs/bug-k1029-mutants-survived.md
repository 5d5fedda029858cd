# K1029: two mutants survived

**Found by** a run of all mutants, which CI only checks to apply. A second guard hid each, so neither shows a bug in the product.

| Mutant | Cause | Fix |
|---|---|---|
| `start_waits_for_one_answer_too_few` | With four validators, the replay and the wait for 2f holders of the log identity need the same two answers | The new test `start_among_five_validators_casts_no_vote_with_two_answers` has q - 1 above 2f, and fails with the mutant |
| `built_header_not_compared` | The kernel compares the headers again, which the mutant left intact | The mutant now passes the received header too, and its test fails |

`log_of_a_new_set_has_no_marker` passed the test in the table, because a live set change logs its own marker. The reconstruction sweeps catch it, and the table now names one.

**Cost.** None.
