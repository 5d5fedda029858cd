# K987, K988: a start with the directory's own key was refused

**Found by.** A model-made test on real processes. Both were regressions of the fixes of [K802](bug-k802-wrong-key-loses-vote-log.md) and [L8](bug-l8-retired-key-authenticates-files.md).

**Symptom.** `run` and `restore` exited with "the files belong to another key".

- K987: `validator.key` was a mount, so the key in use stayed in `next-validator.key`. Then `ledger/` and `vote-log/` were lost.
- K988: a replica's auditor key had been replaced under an earlier release.

**Cause.**

- K987: only the stored validator sets proved a rotation, and both copies were lost. The retired key then counted as current, and did not unwrap `storage-secret`.
- K988: a replica never writes the empty vote log of its `init`, whose first key counted as proof of another owner. The key id of a ledger of 0.3.0 was ignored.

**Fix.** The comment of `storage/key_check.rs` states the whole rule.

- If no known set has the next key, the retired key's signature in `key-succession` proves the rotation. Each release from 0.3.0 writes it before it tries the move.
- An empty vote log of another key ranks after `owner-public-key`. Without that file it refuses only a validator's key, since no other key writes the log.
- The key id of a ledger of 0.3.0 counts for its key.
- The table below showed one gap in the other direction. With an unmoved key, no vote log and no `owner-public-key`, another validator's key was accepted. The member of the next key now decides that case.

**Rejected.** Taking the next key for current if it unwraps `storage-secret`. An editor can write both files, and the move would then delete the real key.

**Tests.** `storage/key_check/tests.rs` builds a directory for each release from 0.2.0, role, key history, secret and set of lost files, 392 in all. The own key must start and keep its log, another key must be
refused without a change, and an editor's next key is never used. The files of earlier releases are made by this release's code, with their format version and their set of files.

**Cost.** A start with an unapproved `next-validator.key` reads `key-succession`. That is unmeasured.
