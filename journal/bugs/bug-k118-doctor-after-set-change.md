# K118: `doctor` reported a lost quorum after a missed set change

**Found by.** The model-made operations test.

**Symptom.** It printed "0 of 3 peers are reachable" while all were.

**Cause.** A probe that revealed a new set failed, and was not repeated.

**Fix.** The probes are repeated with each set that they reveal.

**Test.** `test_doctor_follows_a_missed_set_change`.

**Cost.** None.
