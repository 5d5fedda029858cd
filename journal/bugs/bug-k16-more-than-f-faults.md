# K16: over f wrong clocks or lost vote logs need operators (open)

**Found by** the model-made comparison of the runbooks with the promises. Both cases exceed f faults.

**Clocks.** After a boot, validators that agree on a later time cannot tell it from a long outage. Once a block has that time, ledger time may not
go back: a request that was proven expired could then commit. So neither the step nor its persistence can be removed.
`ledger_time_recovers_after_a_quorum_had_the_same_wrong_clock` is expected to fail. The simulator has no clock filter, so its step acts as a boot does.

**Vote logs.** A validator without its log may not vote until a quorum commits its Rejoin, and there is no such quorum.
[Reconstruction](../vote-log-reconstruction.md) is safe only if no validator is faulty meanwhile, which no program can check. Automating it would trade a
halt for a possible fork. `commits_resume_after_more_than_f_vote_logs_are_lost` is expected to fail.
