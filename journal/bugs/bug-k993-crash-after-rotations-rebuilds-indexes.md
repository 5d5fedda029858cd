# K993: a crash soon after over f rotations stops commits for a rebuild of the indexes

**Open.** A lead of a model-made test, reproduced on real processes. It is a cost of the fix of [L8](bug-l8-retired-key-authenticates-files.md).

**Symptom.** Two of four validators rotated their keys on a ledger of 431 MiB, and were killed and restarted at once. Both rebuilt their indexes, and the first commit took 6.2 s. If they were killed
after the conversion, it took 0.6 s. That was one run each, on three shared processors. A stop does the same if the conversion needs over 10 s more. The pause grows with the ledger, by about 45 minutes per TB.

**Cause.** The conversion compares the indexes with a replay of the whole ledger, and only then authenticates the checkpoint with the new secret. A start before that has only files of the retired key, which it must not trust.

| Option | Verdict |
|---|---|
| A start trusts those files, and replays in the background | That is L8 again: the holder of the retired key edits a stopped validator |
| Authenticate the copied indexes at once, with a flag that resumes the replay | The copy of the indexes remains, so it only shortens the window. It needs a new checkpoint format. Not built |
| A seal rotates at most f keys, and the next waits for their conversions | It closes the window, but delays the replacement of stolen keys by a read of the ledger for each f of them. It needs a new block rule. Not built |

**Test.** `start_after_an_interrupted_replacement_does_not_read_the_whole_ledger` is the expected failure.
