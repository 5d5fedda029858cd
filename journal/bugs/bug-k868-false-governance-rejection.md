# K868: one validator made a governance entry look rejected

**Found by.** A model-made test on real processes.

**Symptom.** A hacked validator recorded a payment under the id of a revocation, with a cancellation's bytes as payload, and returned it as a conflict. The command reported a final rejection, and the stolen key stayed valid.

**Cause.** `Consortium::is_same_request` matched any two keys of a member, while the ledger shares ids only among client keys. The cancellation was recognized by its payload alone.

**Fix.** Both keys must be client keys, in submissions and in look-ups. A cancellation must have the entry's key and the kind `governance`.

**Tests.** `a_client_keys_record_is_no_outcome_of_a_governance_key`.

**Cost.** None.
