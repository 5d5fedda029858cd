# K122: a FIFO ended the detection of edits

**Found by.** The model-made operations test.

**Symptom.** With a FIFO as `ledger/format`, an edited segment was neither found nor repaired.

**Cause.** The scrubber blocked in `open`.

**Fix.** That of [K22](bug-k22-repair-follows-links.md). A read that hangs in the kernel still blocks the scrubber, and
no probe watches it.

**Test.** `fifo_is_replaced`. Without `O_NONBLOCK` it hung until we stopped it after 60 s.

**Cost.** None.
