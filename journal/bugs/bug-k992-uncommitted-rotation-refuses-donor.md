# K992: `reconstruct-log` refuses a donor whose rotation has not committed

**Open.** Found by model-made tests on real processes, and reproduced in the simulator.

**Symptom.** Over f logs are lost while a seal is proposed but not committed. Exactly f + 1 donors remain, and that seal rotates the key of one. The command refuses them. Its remedy, a
`validator-sets.json` with the new set, does not exist. Commits do not resume. The error now says that these donors cannot rule out a fork.

**Cause.** [The rule of K800](bug-k800-removed-member-counts-as-donor.md) takes every seal in the logs for committed. The new key may then have voted on another machine, so only f donors belong to the next set.

**No rule on the logs covers all of it.** Once a donor has voted to finalize the seal, the same logs arise in a run in which the seal commits and the next set certifies records. That run is
`log_of_a_key_that_a_seal_retires_is_no_donor_of_the_next_set`, and counting the donor by its name has lost a record in it.

**Untried.** If no donor has voted to finalize the seal or a later view, the seal has not committed. That would accept the losses between the proposal and the notarization, about half of a window of two
round trips. It needs a proof that each rotation of a log keeps those votes.

**Test.** `donor_whose_rotation_has_not_committed_counts` is the expected failure.
