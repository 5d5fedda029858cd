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
`test_a_lie_only_to_reads_that_are_dated_before_a_clearance_is_flagged` shows it, and is expected to fail. A client could first read a head from
other validators, at the cost of a round trip. That is not built.
