# L8: a retired key still authenticated the files

**Found by** a model-made test on real processes.

**Symptom.** An editor with only the retired key wrote a trade index that omitted an entry, and the validator signed that timeline. After
`replace-storage-secret` it still did, if the editor put the earlier `storage-secret` back.

**Cause.** [The secret derived from the first key](../storage-secret.md), and each later key wrapped it. Reading showed a second way in: a start took the
secret from a file that `next-validator.key` wrapped, although no quorum had approved that key. So an editor needed no stolen key at all.

## Options

| Option | Assessment |
|---|---|
| Rebuild the indexes at each rotation, as 0.3.0 did | Over f rotations at once stop commits for 45 minutes per TB |
| A random secret, with the old one beside it in the file until all is converted | That file can be put back |
| Keep the retired key file until all is converted, and resume after a crash | The stolen key is on disk for minutes, and each start in that time trusts its indexes |
| **Derive the secret from the new key, convert in the running process, and rebuild after an interruption** | Chosen. No start trusts an index of the retired key, and the new key never wraps the old secret |

## Fix

1. The vote log's directory gets the new set, so that a start without the ledger finds the rotation.
2. The core, which waits at the seal, writes the vote log from memory under the new secret. A closed log is converted from its files.
3. `clock.json` and `storage-secret` follow, and only then is the retired key deleted. A start before that repeats the steps.
4. The trade index is rebuilt from the blocks. A first version copied its runs, and so gave a forgery the new MAC.
5. A thread copies each run, and replays the certified blocks up to the checkpoint. It compares the chain state, a keyed sum of the requests, and the result of a look-up for each update of a stream. A difference causes a rebuild. A first version compared only the requests. The erased certificates, the checkpoint, the manifest and `ledger/format` are last.

A start no longer tries an unapproved next key.

## Tests

`rotation_of_all_keys_rebuilds_nothing_and_leaves_no_file_of_a_retired_key` runs on real processes. Each write, fsync and rename fails in turn in
`rotation_replaces_the_secret_and_keeps_the_log_after_a_crash_at_any_step` and `replacement_that_ends_at_any_step_loses_nothing_and_is_no_finding`.
See also `request_index_that_the_retired_key_has_forged_is_rebuilt`, the same for `registry` and `stream_state`, `test_each_rotation_finds_its_checkpoint_equal_to_a_replay`, and `secret_file_that_only_an_unapproved_next_key_wraps_is_not_used`.

## Cost

The rotating validator enters its set one rotation of the vote log later, reads its ledger once for the trade index, and serves no timeline until then. It reads it once more for the replay, with one look-up per update of a stream, which is unmeasured. A crash before that ends, or a
stop that would have to wait over 10 s for it, costs a rebuild of the indexes at the next start. No stored format has changed.

## Limits

- **Open:** converting a closed vote log loads all its batches, like K236. `key_rotation_loads_no_batch_of_a_sealed_set` is restored with its bound, as an expected
  failure: uncommitted batches now outlive their set, so a fix must copy them in parts. A rotation of a running voter does not take this path.
- A rotation under 0.4.0 has left a file in which the current key wraps the old secret. No local state can tell a genuine one from one that was put back, so only another rotation ends that.
- While `validator.key` holds the retired key, a start accepts a vote log of its secret, because a crash leaves the same files.

**A regression of the first fix.** A model-made test rotated a key while the volume of `vote-log/` was not yet mounted. The old secret was dropped, so the intact log that returned
was lost, and with two such validators nothing committed. `storage-secret` now keeps the replaced secret [until the log with the last vote has the new one](bug-k929-hidden-substitute-completes-rotation.md), and each start or recovery converts what it finds
(`vote_log_that_returns_after_a_rotation_is_intact`). Until then the retired key can forge a vote log of that validator. Postponing the move of the key instead would have blocked the
next rotation's `next-validator.key`, and refusing the start would have made a real loss manual.

**A second regression.** The conversion wrote by path, so a volume that was mounted within its 10 ms lost its log. It now pins the directory, and keeps the secret if that is replaced.
`volume_that_is_mounted_during_a_key_rotation_is_unchanged` passes a pinned disk to the conversion, so it cannot run on the earlier code; the real race showed in 3 of 5 runs.
