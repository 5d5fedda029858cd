# K590 and K593: updates behind a failed one

**K590.** A client linked an update only to a *pending* predecessor. If the failure arrived before the next call, that update went out unlinked, and applied to a
rival's version: 11 of 600 pairs of Python calls on loopback, and also within one `submit_many`.

The calls "expect 0, expect 1" are a pipeline if the caller does not know that the first failed, and a new attempt if it does.

| Option | Result |
|---|---|
| A signed condition that names the request of the expected version | Validators already enforce that through `after` and links. The client would still have to decide whether to set it, which is the bug |
| Link only on request | The default would be unsafe |
| A failure blocks the stream until it is skipped, as in ordered mode | It breaks the usual loop of rejection and retry, and the callers of a shared client block each other |
| **A failure counts until its caller has read it** | Built. The order of the caller's calls and reads decides, and no network delay |

A `Submission` holds a `ReadMarker`. Python's thread polls submissions itself, so it passes the marker on to the point where the exception is raised or retrieved.

The limit is a program that reads outcomes in one task and continues the pipeline in another. Its calls equal those of a retry, so it must state its intent with `after`,
which now pipelines as fast as the implicit link, or with ordered mode.

Updates are now also indexed by expected version. With only the last one, a second pipeline below a pending update had no links at all.

**K593.** `PredecessorFailed` was decided locally, although the update could be a retry. The client now looks up all such ids at a linearizable head, in one batch.
Sending the request instead would not do: without a link it could apply, and with one only a single validator says that it is absent.
