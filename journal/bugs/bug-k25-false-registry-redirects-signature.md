# K25: one validator chose the member for which `governance` signed

**Found by** the model-made governance test.

**Symptom.** A faulty validator swapped two governance keys in its registry. `register-client` then signed the action and the
proof of possession for the other member.

**Cause.** The command took the signer's name from one validator's unproven registry.

**Fix.** The name comes from the genesis file or a member proof. The command trusted that registry in three more places:

| Use | Now |
|---|---|
| `list`, with which an operator looks for a thief's keys | The registry on which f + 1 validators agree |
| The proposal of `approve` and `withdraw` | Its id proves the action, and absence needs f + 1 validators |
| Whether `change-addresses` became a proposal | The agreed registry, or a replay of the certified entries if that shows neither the proposal nor the addresses |

The last one was also wrong with honest validators: a resubmitted file whose proposal was withdrawn was reported as executed.
Replaying the entries for every command was rejected, because one member can make that history arbitrarily long.

**Tests.** `test_a_false_registry_changes_neither_a_signature_nor_the_list` and
`test_a_resubmitted_address_change_reports_its_original_effect`. Both fail on bf8be8d.

**Cost.** `list` and `Client::get_registry` call every validator, and `list` repeats that if the registry changes meanwhile.
