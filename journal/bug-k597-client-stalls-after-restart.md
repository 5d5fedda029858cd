# K597: a client stalls after all validators restart

Open, and not traced. A model-made test found it on 3b4b6feb, with four validators.

One Python client keeps 30 calls pending, half of them with stream updates. All validators get SIGKILL, and are restarted. The client then gets no outcome, not even
for the retry of a recorded request, until its requests expire. The cluster is in optimistic mode, and a new client of the same member commits.

| Case | Runs that stalled |
|---|---|
| The member is at its quota | 4 of 27 |
| It is below its quota | 2 of 10 |
| Plain records only | 0 of 10, which does not exclude them |

Candidates, both new: the chains and prerequisites of stream updates (`client/src/ordering`), and the standby connection and backoff (`flow/src/submitter`).
