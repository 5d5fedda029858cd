# K371: some set changes took two or three further message delays

**Cause.** A validator that had aborted dropped the sequencer's proposals that were still on their way. If q - f others had accepted one, the init history held it,
and the validator fetched the block before it could vote for the handover. All three traces of slow rotations show that fetch. It affected every abort under load.
The earlier guess, a validator that learns the set from a peer, was a consequence.

**Fix.** Until the handover commits, a validator keeps one such block per height from the sequencer's link.

**A false signal.** The three start times of the expected failure, and twelve more, passed after an unrelated change of timing, and failed again after the next.
So `handover_fetches_no_block_whose_proposal_arrived_after_the_abort` scripts the order itself.
