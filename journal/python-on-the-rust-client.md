# The Python SDK binds the Rust client

**Problem.** Python repeated the rules for retries, failover and order, and had diverged. It reached 6,800 records/s. It hung on a second event loop, in a
signal handler and with green threads (K358), kept unreferenced clients open (K359), and ended a subscription at a caught timeout (K348).

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How results reach Python | A queue and an `eventfd`, for which Python waits as for a socket. No Rust thread takes the GIL | Calling Python from Tokio costs a GIL acquisition per result, and races with interpreter exit. Waiting in Rust blocks green threads and Ctrl-C |
| Runtime | One per client, so `close` drops every socket and a forked child starts its own | A global one does not survive `fork` |
| Tokio's features | Without `signal` and `parking_lot`, whose global descriptors and table of parked threads a child would inherit | |
| Waiting | One descriptor per blocking call, and no Python lock | Sharing one needs a lock, which a signal handler can deadlock on |
| Subscriptions | Rust keeps update n until Python asks for n + 1, so any exception is harmless | Generators, which an exception ends |
| A signing callback on two running loops | `RuntimeError` | Letting any loop sign was built first. A loop that ended failed or stalled the records of the others |

The first version passed a batch to the client record by record, so a later call overtook it (K470), and it ordered coroutines by their first steps (K471).
A model-made test found both. An ordered call now takes a slot in a queue when it is made. Adding a whole batch to the chain at once would cost a task per record.

## What the Rust client lacked

The tests that patched Python's private modules now alter calls in a proxy. They, and a comparison of the code, showed five cases that only Python handled:
a follower whose signer fails for good, evidence during a signer outage, over 16,384 keys in a filter, a set change while a read waits for silent validators,
and a read that asks a validator which the last quorum had shown to be silent. All are now in the Rust client.

## Speed

`submit_many` of 50,000 records of 550 B, on four validators. Processor time per record, from three alternated pairs of runs on a busy machine:

| Change | Python's thread | Rust's thread |
|---|---|---|
| First version | 30 to 36 µs | 33 to 39 µs |
| AWS-LC signs instead of `ed25519-zebra` | 29 to 33 | 21 to 25 |
| Shared upper Merkle digests, and no second encoding of an envelope | 26 to 30 | 21 to 26 |
| An entry decodes its request at first use. Garbage collection had been about 40% of Python's time | 14 to 19 | 22 to 26 |

The last step only defers work for a caller that reads every request. Records/s on an idle machine, in three alternated runs:

| Design | `submit_many` | 2,000 tasks | Signing callback |
|---|---|---|---|
| One thread, one signature at a time (d845247) | 32,000 to 35,500 | 18,500 to 21,500 | 4,100 to 4,300 |
| Two threads, 64 concurrent signatures, and `submit` signs on Python's thread (2d64a7f) | 29,100 to 30,300 | 16,500 to 17,500 | 14,900 to 15,700 |

Another machine of that type gave the first row 24,900 to 32,400, and pure Python 6,300 to 6,900 (6,000 to 6,300 with a callback).
The guess that one thread was the limit was wrong, so only the concurrent signatures stay. The three changes were not timed separately.
