# One test of every read against a faulty server

**Problem.** Nine bugs (K868 to K876) each let one server decide one read. Their tests cover those reads only, so a new call could repeat any of them.

**Design.** `clients/python/tests/test_faulty_server.py` runs about 85 scripts: each read of both SDKs, the command, the console and the gateway. A proxy with the home validator's
key omits, forges, substitutes, replays, shortens, pads, floods, trickles or withholds. Each script must print what it prints with an honest proxy, in under 200 MiB.
The lists of calls come from the source and from `--help`, so a call without a case fails.

| Choice | Rejected | Why |
|---|---|---|
| The honest run is the oracle | An expected value per case | A weak assertion, such as "not empty", passes an omission |
| BFT mode is pinned, and the liar is flagged once, by a real read | A flag and a clearance per case | Seals would change the ledger between runs. Each case instead shows evidence that verifies offline and that a validator takes |
| A case is repeated if it ends before a signed lie reaches it | Evidence from every run | A hedge can win on a loaded machine, and the proxy cannot see whether the reader got the lie. Once a lie is signed, the case needs evidence |
| The time from a case's first lie until an honest validator takes evidence that flags, plus the time of the one real flag, is at most 30 s | The wall clock | The clock counts the test's own ticks, so a stall of the whole machine fails no case |

**Result.** It found K946. It takes about two minutes of one worker. It has four validators, no replica and no change of the validator set, which `test_every_call.py` and `test_replica.py` have.

**A failure of the test itself.** On a loaded machine, `evidence list` once got no answer from any validator within its 5 s. All proxies share one interpreter, and with 32 of them a first response took up to 4 s in
passing runs. That case now runs alone, with the same timeout and servers, which adds 10 s. Building the proxies' TLS contexts earlier did not reduce the delay.
