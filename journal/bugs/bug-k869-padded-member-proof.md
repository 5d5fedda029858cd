# K869: a padded member proof was cached and copied

**Found by.** A model-made test on real processes.

**Symptom.** One validator answered with every governance entry. Saved certificates exceeded the verifier's limit, a gateway needed gigabytes, and evidence no longer fitted an entry.

**Cause.** `add_member_proof` kept whatever verified.

**Fix.** The proof's evaluation records what each entry depends on, and `Committee::reduce_member_proof` keeps the closure of the key's grant. The reduction precedes the verification, so padding costs no signature verification. A proof with entries that shows no member is an invalid response. Files with padded proofs still verify. A size limit was no option: an honest proof can hold 100 key replacements per approver.

**Tests.** `a_padded_member_proof_is_reduced_before_it_is_cached`, `a_padded_proof_reduces_to_a_valid_one_no_longer_than_the_registrys`.

**Cost.** A padded response of up to 16 MiB is still downloaded and decoded once.
