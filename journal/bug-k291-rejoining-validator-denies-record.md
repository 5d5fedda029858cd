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

**Open.** Asked alone, as over HTTP, a validator that did not vote still answers from the earlier head until the block commits again.
`start_of_a_non_voter_waits_for_a_block_whose_certificate_was_lost` is expected to fail. The start-up answers would have to carry each peer's undecided
vote. That changes the validator protocol, needs a bound for a faulty peer's false vote, and was not attempted, for lack of time.
