# K15: handshakes had no rate limit, and storage has no quota (open for storage)

**Found by** the model-made comparison of the threat model with the promises.

## Handshakes

**Cause.** The listeners bounded concurrent handshakes, but not their rate, so anyone could occupy their threads.

**Fix.** Both ports charge each handshake to its IP address, and refund it once the caller proves a key. A second budget covers all
handshakes, also those of a key holder, and the addresses take turns for it. A handshake over a budget waits: with refusals, one caller would take
every token of an address that it shares. One whose caller has left costs nothing, or the retries after a pause would queue behind their own earlier attempts.

**Test.** `test_the_handshakes_of_a_caller_without_a_key_are_limited` expected a refusal within 1,000 handshakes. It now expects that they take the
time of the limit, for the API, links and set exchanges, and fails without the fix. The tests in `handshake_limiter.rs` cover fairness and 2,000 clients behind one address.

**Cost.** Of 2,000 clients that connect at once from one address, the last waits three round trips. A flood delays others at its own address by 10 ms
for each connection that it holds, and can still evict their handshakes there.

## Storage

A client key writes only ledger entries: no refusal or rejection is logged at the default level. Those entries are valid and permanent, so only a refusal can
bound them, and we found no rule without a new feature:

| Rule | Why it fails |
|---|---|
| Refuse all records when a disk is nearly full | The other members are stopped as well, only earlier |
| A fixed share of the disk for each member | Honest members differ: in the workloads one sends a quarter of all records, and in a small consortium one may send all |
| A limit at admission | Each validator sees other disks, and a faulty one ignores it. Voters cannot refuse its batches without a common rule |

So a quota must be a rule of blocks, with usage in the chain state and amounts that members govern. Until then the key's member can revoke it, and validators resume once
their disks have space. `test_one_client_key_cannot_fill_the_disks` is expected to fail.
