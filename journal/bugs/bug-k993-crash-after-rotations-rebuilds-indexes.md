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

**A failed attempt: resuming the conversion.** At the seal the ledger stored the retired secret in a file that the new one wraps. A start that found it opened the old indexes, and continued the conversion in the background.
That start built its registry from a checkpoint that the retired key had forged: `start_after_an_interrupted_replacement_trusts_no_checkpoint_of_the_retired_key` failed with `the forged key is registered`.
Deleting the file afterwards does not help, because an editor can put it back with the old indexes at any later time. The attempt also failed `replacement_that_ends_at_any_step_loses_nothing_and_is_no_finding`,
because a checkpoint does not state which of its runs have been copied. It was not run on real processes.

**What a fix needs.** Directly after the seal, the retired key's holder can produce every index file. So the new key must bind the indexes without reading them, by a hash tree of each run in the checkpoint.
The pending replay must also be recorded where a rollback is detected, as in the vote log. Both change a stored format.

**Test.** `start_after_an_interrupted_replacement_does_not_read_the_whole_ledger` is the expected failure.
