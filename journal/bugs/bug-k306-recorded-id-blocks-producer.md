# K306: a failed call for a recorded id blocked a producer's later records

**Found by.** A rerun of the script of K32 after the fix of K241.

**Symptom.** A producer submitted A, a recorded id and B, and A expired. It repeated A and B in order, and B was refused.

**Cause.** The call for the recorded id failed with A, and was listed as a record that B must not pass.

**Fix.** Neither SDK lists an id that it knows to be recorded.

**Test.** `test_a_producer_need_not_repeat_a_failed_call_for_a_recorded_id`, which failed before, and
`failed_ids_are_admitted_only_in_order_also_after_a_failed_retry`.

**Cost.** None.
