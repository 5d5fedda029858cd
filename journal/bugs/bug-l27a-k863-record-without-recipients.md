# L27a, K863: a record's readers followed from an omitted or empty field

Found by a model-made test.

**Symptom.** A gateway or an SDK with an encryption key recorded a payload plain if `recipients` was forgotten. A
generated Java client sent `[]` for an unset list, which encrypted for the sender alone.

**Cause.** Both values that a caller sends by accident had a meaning.

**Fix.** `Client::sign_record` refuses a record of a client with a key unless it has `recipients` or `is_plain`, and one
with both. The gateway refuses an empty list. Its specification declares `recipients` as a `oneOf`, which generators
leave unset.

**Test.** `test_a_gateway_with_a_key_needs_recipients_or_a_plain_record` and
`test_the_specification_gives_recipients_no_default_of_an_empty_list` in `system_tests/test_encryption_keys.py`;
`test_a_wrong_argument_sends_nothing` in the Python SDK.

**Cost.** A break: such programs must set `is_plain`, also in the retry of a record that 0.4.0 recorded plain.
