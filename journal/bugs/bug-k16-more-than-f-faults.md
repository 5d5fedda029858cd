# K16: over f wrong clocks or lost vote logs need operators (reduced; the rest is inherent)

**Found by** the model-made comparison of the runbooks with the promises. Both cases exceed f faults.

**Clocks: the fix.** A boot trusted the system clock. With a wrong time server, reboots of one validator at a time, as for a kernel update, thus applied a
held step on f + 1 validators, and the others followed. A boot's clock is now provisional. It is held back if a quorum answers with a time that is over 5 s
earlier, and is confirmed once f + 1 have it. Deleting `clock.json` still confirms it. `test_a_step_stays_held_back_while_the_validators_reboot_in_turn` fails
without the fix. The cost is a status query to each peer after a boot, twice a second until that decision.

A model-made test of that fix (K994) found that it missed a lead of over 30 minutes, because the peers then refuse the query's token. The time in that refusal now counts as their
answer (`test_a_boot_clock_is_held_back_although_the_peers_refuse_its_tokens`).

We rejected holding it back unless f + 1 confirm it. If f + 1 validators booted first with slow clocks, each correct one would then adopt their time in turn.

**Clocks: the rest.** A step forward of correct clocks that were slow, and a wrong step, give every validator the same readings, so only an operator can tell
them apart ([K81](bug-k81-corrected-clocks-halt.md)). After a common boot, validators that agree on a later time cannot tell it from a long outage. Once a block has that time, ledger time may not
go back: a request that was proven expired could then commit. So neither the step nor its persistence can be removed.
`ledger_time_recovers_after_a_quorum_had_the_same_wrong_clock` is expected to fail. The simulator has no clock filter, so its step acts as a boot does.

**Vote logs.** A validator without its log may not vote until a quorum commits its Rejoin, and there is no such quorum.
[Reconstruction](../vote-log-reconstruction.md) is safe only if no validator is faulty meanwhile, which no program can check. Automating it would trade a
halt for a possible fork. `commits_resume_after_more_than_f_vote_logs_are_lost` is expected to fail.
A power loss [no longer causes such a loss](bug-k16b-unreadable-unsynced-sectors.md).
