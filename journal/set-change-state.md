# What the chain state keeps across a set change (K500)

**Problem.** A new set forgot which validators are distant (B5). After a key rotation on 31 machines, terms went to Sydney and São Paulo, and
London's batches waited 300 to 415 ms for a proposal instead of 100. A set change can also remove a flag or a Rejoin from the state. Only the
running core remembered it, so a clean restart then ran the short ledger check (K500).

| Option | Decision |
|---|---|
| Keep both in each core's memory | Rejected: validators must agree on the leader after restarts too |
| New round trips in the `set_change` payload | Rejected: verifiers of 0.3.0 must decode it |
| Carry the marks, and record an epoch with a flag or a Rejoin as unplanned | Chosen. It needs no new field. If fewer than f + 1 central validators would remain, all marks are cleared |

Both apply only to seals with the `inputs_digest` tag of 0.4.0, so a replay of released history still reaches the state in its checkpoint.
A new key is not marked, wherever its validator is, and leads last.

**Tests.** `set_change_keeps_the_distant_validators_while_f_plus_one_are_central` and
`restart_after_the_rotation_of_a_flagged_key_reads_the_whole_ledger`, both model-made, fail without the change.
