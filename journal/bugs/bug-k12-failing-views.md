# K12: memory grew without bound while views failed

**Found by** the simulator (`simulator-findings.md`). In a new script with one validator down and one wrong clock, a core held
about six more items per term: the nullification, its tallies, and the blocks of the failed proposals, which the builder held too.

**Cause.** Only a finalization pruned certificates, and only a commit pruned blocks. Neither can simply be dropped. A proposal
needs a nullification of every skipped term, also at a peer that missed them. A block with this validator's vote may be
notarized without its knowledge, and then be the next parent.

**Fix.**

- Skip certificates (B1). f + 1 signed statements prove that a range of views is nullified, and replace all but the last
  16 terms. They are logged and served to peers.
- After f + 32 terms without a finalization, proposals add no block (B7). If those fail too, nothing accumulates. If one
  finalizes, the blocks of the earlier terms are dead, and the core and the builder discard them.

A delay that keeps growing would only have slowed the growth, and would have delayed the recovery.

**Tests.** The three in `scripted/failing_views.rs` fail without the fix: about 620 items after 100 terms, and 1,240 after 200.
The kernel's `skip_needs_every_nullification_or_the_statements_of_f_plus_one_validators` tests the verification.
`skip_certificates_cover_exactly_the_nullified_views` shows exhaustively, for four views, that they permit no vote that the model check lacks.

**Cost.** Two new messages, one of which is logged. After 32 failed terms, the recovery can take one more view.
