# K32: an ordered client lost its order when an id was submitted again

**Found by.** The model-made client test.

**Symptom.** A client pipelined A and B, and repeated B or an id that was already recorded. B was recorded before A, in both
SDKs, with honest validators.

**Cause.** `after` named the previous call. A retry of that call had no `after` at all. A recorded id satisfies the `after`
of the next record at once, so nothing ordered that record behind the pending ones.

**Fix.** Ordered mode is specified once (`docs/api.md`), and each SDK has one module for it (`ordering/`, `_ordering.py`). A
record joins a chain of pending records when its call begins. A retry of a pending id shares that request. A record is sent
only if everything before its predecessor is certified, or a look-up that began after the call shows the predecessor's id
absent.

| Option for a recorded id | Why not, or why |
|---|---|
| Remember the ids that this client has recorded | Unbounded, and blind to other processes |
| Two records per commit, always | It needs no look-up, but allows a few records per second across continents |
| A look-up before every record | It calls a quorum for each record, and sends nothing during an outage |
| **Two records per commit, and one look-up for a backlog of 16 or more** | Light use needs no look-up, and heavy use shares each one |

**Test.** `clients/python/tests/test_ordering.py` runs 12 seeded sequences of new, repeated, recorded and conflicting ids,
with signer errors, invalid signatures, expiry and a full queue, against both SDKs and `submit --file`. All 36 runs failed
with the clients of bf8be8d.

**Cost.** A pipelined record waits for up to eight commits, or for a look-up of two round trips, which connects to every
validator. This was not measured. A retry of a pending id expires with the first attempt.

**Later change.** The links of [K150](bug-k150-concurrent-row-order.md) replaced the wait and the look-up, and ended that cost.
