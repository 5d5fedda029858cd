# K864: after the runbook, a thief of a governance key still decrypted new records

Found by a model-made test.

**Symptom.** The thief registered its own encryption key. `replace-key` and the runbook's checks left it in place.

**Cause.** The runbook predates encryption keys.

**Fix.** The runbook registers the member's encryption key again after every such theft, says how to do so if the thief
has used up the day's registrations, and has a row for a stolen encryption key. `replace-key` prints that step. No block
rule changed: `replace-key` alone still leaves the thief's key, as it leaves the thief's clients.

**Test.** `test_the_runbook_ends_the_access_of_a_governance_key_thief` in `system_tests/test_encryption_keys.py`.

**Cost.** One more step in the runbook.

**Not chosen.** Deleting the encryption key at each `replace-key`: the ledger cannot distinguish a theft from a routine
rotation, each of which would then stop all records for that member. Printing the current key: the replaced key can read
the registry only before the replacement, and the thief can register after that read.
