# K246: a power loss undid a rejoin in BFT mode

**Found by** the model-made history test, by reading. We reproduced it in the simulator.

**Cause.** The record of a completed rejoin waited for the next sync of the vote log. On an idle ledger no own vote followed.
After a power loss the validator had to rejoin again, which needs a quorum without it. With f others down by then, nothing committed.

**Fix.** `poll_rejoin` requests a sync in both modes.

**Test.** `rejoin_in_bft_mode_survives_a_power_loss_before_the_next_vote` halts without the fix. Only the leader gets the Rejoin entry;
when all peers got it, the script passed without the fix.

**Cost.** One sync per rejoin.
