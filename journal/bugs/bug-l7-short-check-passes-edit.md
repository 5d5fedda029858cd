# L7, K816: a Match rested on a short check

**Found by** a model-made test on real processes.

**Symptom.** After a planned stop, optimistic mode returned with an edit on disk, in a ledger of over 1 GiB (L7). A validator that missed a Rejoin
before a set change ran only the short check, where a whole one was promised (K816).

**Cause.** [The short check](../short-integrity-check.md) skipped files that had a recent record and unchanged metadata. An edit can keep the metadata.
K816 was a gap in the rule that chose between the two checks.

**Fix.** The short check is deleted, with that rule, its two options and its fault counters. `index/verification` now only orders the scrub. Its MAC has
a new domain, so the table of 0.4.0 counts as empty, and the scrub starts one new pass.

**Tests.** `optimistic_mode_does_not_return_after_a_planned_stop_with_an_edit_on_disk` has a ledger of 70 MB, which the short check of 0.4.0 read
wholly. So it guards only against a check that skips more. The failure itself was seen with a script and a ledger of 1.4 GiB. `check_reads_every_block_whatever_the_table_holds` and `every_validator_rereads_after_a_planned_stop_and_after_each_set_change`
cover the two layers.

**Cost.** After each planned stop and set change, BFT mode lasts until the slowest validator has read its ledger: about 50 s for 100 million records. A set
change during that read causes a second one. Commits continue meanwhile.

**Not changed.** A read is still reused for 2n times its duration within one BFT epoch ([K2](bug-k2-edit-after-the-read.md)).

**Reproduction.** The script of K816 passes with one adaptation: a log line without the deleted field `is_short` counts as a whole check.
