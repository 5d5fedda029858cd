# K220: the console and `audit follow --once` timed out while their response was arriving

**Found by.** The model-made test of every command and call on a slow link.

**Symptom.** At 2 Mbit/s, after a set change and with f validators paused, four of the console's reads failed with status 502, and
`audit follow --once` with "timeout after 30s".

**Cause.** Of the commands' two kinds of wait, only that of `timeline` was extended while data arrived.

**Fix.** There is one kind, and it is extended.

**Test.** `clients/python/tests/test_every_call.py`. It takes the commands from `--help` and the methods from both SDKs, so a new one
without a case fails it.

**Cost.** A validator that sends 4 KiB/s extends the timeout, unless a hedge to another one completes first.
