# K212: clients refused a long validator-set history

**Found by.** A model-made reading of the storage code.

**Symptom.** Commands and both SDKs refused a `validator-sets.json` of over 32 MiB, which a few thousand changes produce.

**Cause.** It had the limit of all input files.

**Fix.** It has the validators' limit, 2 GiB.

**Test.** `test_both_sdks_read_a_history_above_the_limit_of_other_files`.

**Cost.** None.
