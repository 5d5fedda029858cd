# K992: `reconstruct-log` refused a donor whose rotation had not committed

**Found by** model-made tests on real processes, and reproduced in the simulator.

**Symptom.** Over f logs are lost while a seal is proposed but not committed. Exactly f + 1 donors remain, and that seal rotates the key of one. The command refused them. Its remedy, a
`validator-sets.json` with the new set, does not exist. Commits did not resume.

**Cause.** [The rule of K800](bug-k800-removed-member-counts-as-donor.md) took every seal in the logs for committed. The new key may then have voted on another machine, so only f donors belong to the next set.

**Fix.** A seal counts only if a donor's log holds a certificate that names it. A committed seal has one:

1. Its q finalize votes include a donor's, which logged the notarization before that vote (B2).
2. That log keeps the highest notarization or a later finalization, also at a rotation of its files (B2).
3. Every later certificate of the set names the same head, because proposals that descend from a seal are empty (B8).

**The rest is inherent.** Once a donor holds the notarization, the same logs arise in a run in which the seal commits and the next set certifies records. That run is
`log_of_a_key_that_a_seal_retires_is_no_donor_of_the_next_set`, and counting the donor by its name has lost a record in it. The error says that these donors cannot rule out a fork.
In the simulator the fix accepts the first 5 of the 14 ms between the proposal and the entry into the set.

**Tests.** `donor_whose_rotation_has_not_committed_counts` was the expected failure, and now also resumes the cluster. `rotating_donor_is_safe_at_each_time_after_the_proposal_of_its_seal` stops all
validators at each millisecond, and `rotation_of_a_donor_log_keeps_the_certificate_of_a_seal` repeats that with a rotation of the log after each record. The fix was not run on real processes.

**Cost.** None.
