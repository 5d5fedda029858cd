# K238: an old proposal applied to a later member of the same name

**Found by** a model-made review of the governance rules.

**Symptom.** A proposal about a member or auditor stayed open after its removal. Once the name was added again, one approval completed
the old ones: it suspended or removed the newcomer, or gave it a key that the earlier member had proven. This was shown on the registry, not on processes.

**Cause.** An action names its subject by name, and a removal discarded only the proposals that the member had opened.

**Fix.** A removal marks the open proposals about its subject, and a new block skips their approvals. Discarding them would break the replay
of such approvals in stored history. It would also free the proposer's limit of 16, so that released readers would skip its next proposal.
With a rule that only skips, every release derives the same members and keys from the ledger.

**Test.** `governance/reused_names.rs`, for eight actions. Both tests fail with the rule removed.

**Cost.** A changed block rule, and a field in the checkpoint. Such a proposal is listed as obsolete (K254) until it is withdrawn or expires.
