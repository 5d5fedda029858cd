# K2: optimistic mode returns with an edit on disk (open)

**Found by** the model-made work on the [whole re-read](../whole-reread.md).

**Cause.** A Match vouches for a read that has ended. An edit that follows the read of its byte, and changes no file time, is found only
by the next read: a client's, the scrub's, or the next BFT epoch's. A whole read is reused for 2n times its duration.

**What cannot be fixed.** A read and the seal are not simultaneous, so an editor can always act between them. The window is at least
one whole read, for the byte that is read first.

**What could be.** A shorter reuse narrows the window. But a seal needs a Match of every validator within 15 s, and with reads of minutes
that are always running there is none. Repeating the read in the background, while the last one still yields Matches, would shorten the
window to two reads. It would take half of the processors and the disk for as long as a peer is down, and the editor could still act
within the window. We changed nothing. The validator still serves no edited byte, because it verifies each read.

**Test.** `edit_after_the_last_read_prevents_the_seal` is expected to fail. It edits after the Match, which is the part that cannot be
fixed. The simulator does not model the reuse of a read, so no test shows the longer window.
