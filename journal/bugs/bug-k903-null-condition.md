# K903: `"expected_version": null` made an update unconditional

**Found by.** A model-made test.

**Symptom.** A caller's unset variable, or JavaScript's `NaN`, is serialized as `null`. The gateway answered 200 and added a record to the stream, although its specification requires an integer.

**Cause.** The gateway shares the parser of a file's row, in which `null` is an absent value.

**Fix.** The gateway answers 400 for `null` in any field of a stream update. Files keep their rule, because dataframes write `null` for each blank cell. `"after": null` stays valid,
because the outbox relay sends it for the first row of a trade.

**Test.** `test_null_removes_no_condition_of_a_stream`.

**Cost.** The gateway scans each body a second time. A serializer that writes unset fields as `null` must omit these.
