# A storage secret that outlives the validator key

Since release 0.5.0 a rotation [replaces the secret](bugs/bug-l8-retired-key-authenticates-files.md).

## Problem

Every MAC derived from the validator key. A rotation therefore rewrote the vote log and rebuilt the indexes, at 45 minutes per TB, before the validator voted.
More than f rotations at once stopped commits (U1). The key also lay on the volume that it authenticates (U3).

## Options

| Option | Assessment |
|---|---|
| A second secret file beside the key | One more file to protect and to provide from a secret store. An editor who replaces it chooses the secret |
| A random secret from `init`, wrapped by the validator key | Every directory needs one more file, whose loss costs the vote log. Migrated directories would still have a derived secret |
| **The secret derives from the first key, and each later key wraps it** | No migration, and no file before the first rotation |

The price is that a rotation no longer retires the secret. `replace-storage-secret` does.

## Crashes

A rotation wraps the secret by the next key, and then moves that key over the old one. A start tries both key files, so either order of survival works.
If it finds a rotation but no file, the key id in `ledger/format` shows whether this release used the old key. Otherwise an earlier release may have converted the
vote log already, so the start completes that conversion.

A replacement first stores both secrets, then converts the vote log and the erasure marks, and then drops the old secret. Tests end each of the three procedures at every write, fsync and rename.

A read error of the file fails the start. Taking an outage for a loss would discard a vote log.

## Limit

Between the rotation and the replacement, the new key wraps the stolen secret. A thief who copies that file, and can write to the directory later, can put it back.
No local file can prevent the rollback of all local files. A directory that `init --join` creates with the new key has no such window.
