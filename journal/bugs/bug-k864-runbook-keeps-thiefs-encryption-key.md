# K864: after the runbook, a thief of a governance key still decrypted new records

Found by a model-made test.

**Symptom.** The thief registered its own encryption key. `replace-key` and the runbook's checks left it in place.

**Cause.** The encryption key outlived the governance key that had vouched for it.

**Fix.** From protocol 5, the replacement of a governance key ends its member's encryption key (G8), and `replace-key` waits for the senders. The day's count of
registrations stays, because clients of 0.4.0 would refuse an eleventh entry. A pending record resumes once the member has registered a key.

**Failed attempt.** A step in the runbook, which left the leak as the default. It is still all that protocol 4 has.

**Test.** `test_a_new_governance_key_ends_the_thiefs_encryption_key` in `system_tests/test_encryption_keys.py`, which fails without the fix, and the seeded test of
[K924](bug-k924-old-copy-after-an-outage.md).
`test_a_new_governance_key_ends_the_thiefs_encryption_key_under_protocol_4` in `system_tests/test_released_bugs.py` is an expected failure.

**Cost.** The ledger cannot distinguish a theft from a routine replacement. After either, new confidential records for and from the member are refused until it registers
its key again, and `replace-key` takes 11 s if it had one. A model-made test showed that this wait stopped the outboxes of other members (K949), so
`replace-key --encryption-key` registers the key before it waits: `test_a_member_has_its_next_encryption_key_while_the_command_waits`.
