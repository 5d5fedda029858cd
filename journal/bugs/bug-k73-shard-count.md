# K73: two lost jumbo datagrams ended a session

**Found by** the model-made code review, with two sessions in one process.

**Cause.** After a burst of loss the sender chose shorter symbols, and ignored the receiver's limit of 49 shards per chunk.

**Fix.** The symbol is at least long enough for that limit.

**Test.** `network/tests/shard_count.rs` fails without the fix for 30 of its cases.

**Cost.** Longer parity symbols for large chunks after such a loss. The wire format is unchanged.
