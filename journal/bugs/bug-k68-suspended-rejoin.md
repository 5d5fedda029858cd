# K68: a suspended validator never ended its rejoin

**Found by** the model-made operations and governance tests. It stayed `rejoining`, and one more crash halted four validators.

**Cause.** A rejoin ended only at a finalization. A suspended validator's fault report aborts nothing, so there was none.

**Fix.** We rejected an abort after each Rejoin entry, because a suspended validator could then end optimistic mode at will.
The rejoin now also ends at a certified optimistic block. D4 in `docs/protocol.md` has the marks and their argument, which
is model-made, and the model check covers it (`holds_with_a_rejoin_in_optimistic_mode`). The validator abstains in that epoch, signs its abort history in a round
that no lost one has, and gives up the first term of the next epoch.

**Tests.** The two in `scripted/suspended_rejoin.rs` fail without the fix. `suspended_validator_neither_blocks_nor_aborts_optimistic_mode`
relied on the bug to wait for the reinstatement, and now waits for its abort.

**Cost.** A new vote-log record, and abort votes with a round above 0. A faulty validator can sign histories in two rounds
without evidence; H2 never assumed that it signs only one. If the quorum needs the rejoined validator, the handover takes one more view.
