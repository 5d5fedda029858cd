# K896: a validator that lagged accepted a false accusation

**Found by.** A model-made test on real processes.

**Symptom.** A correct receipt with a head of the next validator set counted as evidence at a validator that had missed the seal. It then signed no Ready, and acknowledged and discarded true evidence against the same key.

**Cause.** The API and the pool judged as a block does, for which no later set exists. The pool never verified again, and kept the first piece per validator.

**Fix.** The API accepts such evidence only after it has confirmed its ledger. From a peer or the log it is held as unproven: it acknowledges no submission, and proven evidence replaces it. Each set change verifies the pool again.

**A second bug**, found by reading that code: a block convicted the signer of any search receipt from a retired set. The accuser forged the omitted entry under a head with that set's hash and a later height, and the rule compared only the two hashes. The served head itself must now fail. The API and the pool apply that at once, and blocks from protocol 5 on, because 0.4.0 must build the same blocks until then. So before the activation a faulty validator can still flag an honest one, which the next seal clears.

**Tests.** `head_of_an_unknown_set_is_evidence_only_at_a_confirmed_ledger`, `accusation_that_the_next_set_refutes_is_dropped`, `undecided_accusation_displaces_no_proven_evidence`, `forged_omission_under_a_retired_sets_hash_convicts_nobody`.

**Cost.** Evidence of a forged set needs a quorum before it is accepted.
