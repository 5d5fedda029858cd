# K185: a released replica that restarted on an idle ledger never became ready

**Found by** the model-made test of the fix for K55.

**Cause.** A replica serves from the height of a linearizable read at its start. That was the empty block which validators
withhold from an outdated follower.

**Fix.** Validators keep the height of each auditor's last linearizable read, and withhold no empty block up to it. They also
withhold several empty blocks that lie within 3 s. By reading, two outdated replicas could otherwise request blocks for each other without end.

Those heights are in memory, so a restart of the validators between the read and the download lost them. A validator now assumes a read of
its height at each auditor's first request.

**Tests.** `an_outdated_follower_gets_empty_blocks_only_up_to_its_linearizable_read` and
`an_outdated_replica_gets_the_empty_blocks_of_a_read_before_a_restart`. Both fail if the heights of reads are ignored. Both fail if those heights are ignored. They do not cover the API's calls that record them.

**Cost.** One more empty block per start of an outdated replica, or of a validator that serves one. It still lags by the empty blocks at the ledger's end.
