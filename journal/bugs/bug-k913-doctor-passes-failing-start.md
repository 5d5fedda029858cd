# K913: `doctor` passes a directory whose start fails

**Found by.** A model-made test on real processes.

**Symptom.** It reports neither a taken `metrics_listen_address` nor `is_replica` with a validator's key.

**Cause.** It does not share the checks of the start.

**Fix.** It runs `check_stored_files`, as a start does, checks the key and the ledger id, and binds the metrics address of a stopped validator. It also warns of a stopped replica or follower, which it omitted.

**Test.** `test_doctor_finds_a_validator_that_is_configured_as_a_replica` in `system_tests/test_operator_bugs.py`, the former expected failure. See also `test_doctor_finds_the_other_reasons_for_a_refused_start` and `test_doctor_warns_of_a_stopped_replica`.

**Cost.** None.

**Beside a running release before 0.4.0** it reported a second process, as a model-made test showed, because those state another directory id or none. It no longer compares theirs
(`directory_id_of_an_early_release_shows_no_second_process`).
