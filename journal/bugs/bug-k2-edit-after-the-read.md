# K2: optimistic mode returns with an edit on disk (reduced; the rest is inherent)

**Found by** the model-made work on the [whole re-read](../whole-reread.md).

**Cause.** A Match vouches for a read that has ended. An edit that follows the read of its byte, and changes no file time, is found only
by the next read: a client's, the scrub's, or the next BFT epoch's. A whole read was reused for 2n times its duration: 52 minutes for a read of 50 s.

**Fix.** That reuse lets the Matches of all validators coincide. It is needless after a peer's outage, because all validators find a seal possible at
the same time. So a read is now also repeated once no check has extended it for its own duration, or for 15 s if that is longer. A Match then rests on a read
that ended at most one such pause before the seal became possible.

**Proof that no fix removes the rest.**

- A read and the seal are not simultaneous, so an editor can act between them. For the byte that is read first, that window is the slowest validator's read.
- A validator that keeps up and withholds its Match prolongs the wait at will, and the others cannot know when it will sign. Only reading without a pause
  would keep their window at two reads. That lets one faulty validator take half of everyone's processors and their disks, and still leaves a window.
  For that case the limit stays at 2n times the duration.

The validator serves no edited byte, because it verifies each read.

**Tests.** `reread_is_reused_only_while_checks_extend_it` checks the rule. No test shows it on real processes, which needs a ledger whose read takes seconds.
`edit_after_the_last_read_prevents_the_seal` is expected to fail: it edits after the Match.

**Cost.** After such an outage every validator reads its ledger a second time, beside the read of the one that has returned. Optimistic mode can return up to one
read later. That was not measured.
