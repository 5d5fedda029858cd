# K1005: without the stored sets, an earlier key in `next-validator.key` overwrote the live key

**Found by.** A model-made test on real processes. Release 0.4.0 fails too.

**Symptom.** A validator had rotated its key. Both `validator-sets.json` were deleted, and `next-validator.key` held a key of the genesis set: its own retired one, or another member's.
The start overwrote the live key, also in a key directory that the editor could not reach.

**Cause.** The next key was in the newest known set and the live key in none, so the latter counted as [the key of `init --join`](bug-k928-second-key-of-a-joining-machine.md). No local file proves that the known sets are all.

**Fix.**

- A key in no known set stays in use if `key-succession` ends with it. A set has had it, so every known set is earlier.
- An editor can delete that file too. So a key in no known set is never deleted: it gets the hard link `replaced-PUBLIC_KEY.key` beside its file first. If that fails, the key is not moved.

**Test.** `key_of_the_genesis_set_as_next_key_never_destroys_the_live_key`.

**Cost.** A joining machine that votes with another key than that of `init --join` keeps one more key file.

**Limit.** After such an edit without `key-succession`, the operator must move the kept key back to `validator.key`.
