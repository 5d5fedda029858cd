# Evidence for a member's record, and against a replica (K132, K13a)

## K132: a denial under another key of the member

A look-up covers a member, but its receipt named one key. So a validator could deny a record to every other key, and sign only true statements.

| Option | Result |
|---|---|
| Ask again under the record's key (0.3.0) | The liar answers that query truthfully. Deleted |
| A receipt for "this key and its member's others", with two member proofs | It frames honest validators: the queried key may be a governance key, or have been registered after the answer |
| A receipt that lists every position with the id, of any member | The reader would need each signer's member, and the index could not skip by member |
| A receipt that names the member | Chosen. It is true or false whatever key asked, and needs one proof |

The reader names the member in its call. A field in the response would have changed the receipts of existing gRPC programs, and let the liar choose the weaker statement.

A proof as a list of certificates has 3.5 KB per approval with 31 validators, and 8 KB with 100, where 67 approvals exceed an entry. So its entries share one head, which also
bounds the signatures that a block verifies. A key that an earlier release registered can have proofs for two members (K40), so blocks also compare the proof with the registry.

A reader with no proof of its key's member first gets one from any validator. So a liar cannot obtain the query by key by withholding that proof.

## K13a: a replica's false receipt

Evidence may now accuse an auditor's key. Any registered key was the first plan, but one member could then add 10,000 convictions to every status.

The conviction does not suspend the auditor, which stays a quorum's decision. It is permanent, so it needs no date. The submitter waits for the commit, so the core neither logs nor gossips it.

**Tests.** `system_tests/test_false_reads.py`, and the vectors `evidence-absence-*`.
