# K51: after a clearance, false absences to the command flagged nobody

**Found by** the model-made storage test.

**Symptom.** 44 calls of `get --request-id` each got a signed false absence, and there was no second conviction.

**Cause.** The Rust SDK repeated a read whose evidence was too old, but always as a range. A validator that omits an entry from
look-ups or timelines serves that range correctly.

**Fix.** It repeats the kind of call that was answered falsely. Reading the code showed three more ways to lose the second
evidence, which are closed too but have no test:

- One colluder's answer `NEW` prevented the repetition, and its silence delayed it beyond the life of a command. Now the first
  `NOT_CURRENT` starts it.
- The later head came from random validators. It now comes from the validator that gave that answer.
- The rate limit admitted new evidence only in a later epoch, but the clearing seal has the epoch of the flag.

**Test.** `test_a_lie_to_a_new_client_is_flagged_before_and_after_a_clearance`. Its case `absence-rust` fails on bf8be8d.
`omission-rust` passes there, because that injected fault also edits ranges.

**Cost.** After such a lie a read waits up to 4 s for its evidence, instead of 2 s.

**Limit.** A validator that lies only to reads that are dated before its clearance answers the repetition truthfully, and is not
flagged. Its receipt cannot be told from one that it signed before the clearance. The reader still gets the right answer.
`test_a_lie_only_to_reads_that_are_dated_before_a_clearance_is_flagged` shows it, and is expected to fail. Two changes were considered, and not built:

- Dating evidence by the receipt's own head changes a block rule and every verifier. The liar then serves a head from before its clearance,
  and that receipt has the same bytes as one that it could have signed before. Convicting on it would let anyone replay old evidence.
- A new client could first read heads from f + 1 validators, since f may collude. That adds 11 handshakes to every command, and a
  timeout to every read that reaches only one validator.

**A clearance that requires a new key** is the only complete fix: no receipt of a new key is older than the clearance. We built it, as one condition in `is_rotation_required`, and did not keep it.
Four of 55 simulator tests of evidence and switching failed, among them `liar_stays_flagged_until_it_serves_the_disputed_range_and_rereads_its_ledger`. The ledger then stays in BFT mode after the liar
is repaired and all ledgers match, until a quorum of members acts. That breaks the promises that it switches back, and that a flag clears at the next seal.

So three properties exclude one another: a cleared validator keeps its key, a replay never convicts it again, and every false receipt is flagged. We keep the first two. The runbook
already has the key rotated after a false history, which closes the gap.

A reader could narrow the gap by dating its first call with its clock instead of a head. That is not built. It changes a block rule and the stored state, and leaves both the callers that send no date
and a period after each clearance as long as a client's clock may be wrong.
