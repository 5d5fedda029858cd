# K867: an auditor with the sender's name was silently omitted

Found by a model-made test.

**Symptom.** A member named an auditor that has its own name, and the record was not encrypted for it.

**Cause.** The directory skipped the check for ambiguity for the sender's name.

**Fix.** The sender's key is separate from the index of names, so an ambiguous name in `recipients` is always refused.

**Test.** `test_the_senders_name_is_ambiguous_if_an_auditor_has_it` in `system_tests/test_encryption_keys.py`.

**Cost.** Neither holder of such a name can be a recipient until a quorum adds the auditor under another.
