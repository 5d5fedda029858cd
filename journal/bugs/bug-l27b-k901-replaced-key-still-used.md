# L27b, K901: senders encrypted for a replaced key

Found by a model-made test.

**Symptom.** A running sender used a stolen key for 10 s after `register-encryption-key` had returned. A record that
waited for its `after`, a quota or a quorum was sent for that key for up to 5 minutes.

**Cause.** A directory is cached for 10 s, and its age was checked only when a record was first encrypted.

**Fix.** `client/src/key_renewal.rs` keeps a request in the submitter only while a current directory has its keys.
Otherwise it is withheld with its successors, and encrypted and signed again with the same id, `after` and `expires_at`.
If that is impossible, it is no longer sent, and gets the outcome of its earlier copy or expires. The `governance`
command waits for the directory's maximum age after it replaces a key or removes its holder.

**Test.** `test_no_later_or_pending_record_uses_a_replaced_key` and
`test_a_retry_outlasts_a_removed_recipient_and_a_pending_record_stops` in `system_tests/test_encryption_keys.py`;
`test_ordered_records_are_encrypted_again_while_they_wait` in the Python SDK.

**Cost.** That command takes 10 s longer. A client with pending encrypted requests reads the registry every 5 s, and
sends none of them while it cannot. A faulty validator can still record a copy that it received earlier, whose
ciphertext it has anyway. Clients of 0.4.0 do not encrypt again.

**Not chosen.** A short `expires_at` would fail on a slow clock or link. A block rule would need the replaced keys in
the registry, could be triggered by a colliding key id, and would stall 0.4.0's clients. A linearizable read for each
record would cost an ordered client two round trips per record.
