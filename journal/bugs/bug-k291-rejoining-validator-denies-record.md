# K291: after a power loss and a lost disk, `get` denied a certified record

**Found by** the model-made history test.

**Symptom.** The voters of the last block lose power, and one also loses its disk. It and a validator that had been down are f + 1, and both
reported the record absent for as long as no quorum voted.

**Cause.** K43 assumed that every voter of a block waits for it at its start. One that has lost its vote log does not know its vote, and
the peers' answers name only certified heads.

**Fix.** A rejoining validator serves entries, but reports no absence and no timeline. Its Rejoin follows every block that a lost vote can have
committed. So only the at most f validators that did not vote can deny the record, and no SDK accepts that.

**Test.** `rejoining_validator_serves_entries_but_reports_no_absence` fails without the fix.

**Cost.** Absences and timelines need f + 1 validators that are not rejoining.

## A validator that did not vote

Asked alone, as over HTTP, it still answered from the earlier head until the block committed again.

**Fix.** Each start-up answer now names its sender's last accept, commit or finalize vote. A validator serves once its head covers its own and those
of any q - 1 peers, which is the condition of a linearizable read (T5). Late answers count too, so f false ones cannot keep it from serving. It votes meanwhile,
and publishes an empty batch each second, in case a named block never commits.

**Tests.** `start_waits_for_the_blocks_in_the_own_and_the_answering_vote_logs` now allows no missing block, which was an expected failure.
`false_barrier_vote_delays_a_start_only_until_the_next_honest_answer` has the faulty peer.

**Cost.** 49 bytes in that answer. A start waits for the blocks that were in flight, and serves nothing while they cannot commit.
