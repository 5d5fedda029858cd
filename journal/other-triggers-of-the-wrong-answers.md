# Other triggers of K1034, K1047 and K1046

A model-made test, by a model that wrote none of the fixes. It ran four validators as real processes on Linux 7.3, with dev builds, the real binary of release 0.5.0, and no load.
The cases of K1047, and most of K1034, ran on e48745ad, before the new BFT mode. The others ran on it. The scripts are not in the repository, but each finding has a test.

## Outdated data directories (K1034)

| Trigger | Result |
|---|---|
| A move by `cp -a`, `cp -r`, `rsync -a`, `rsync -aH` or `tar`. A copy from before the first start | The original is refused |
| A snapshot put back over the current directory, by `cp` or by `rsync` with and without `--delete` or `--inplace`. The package's paths, as an unprivileged user | Refused |
| Three moved volumes are unmounted under running validators | Nothing commits, and the originals are refused. No log is lost after the mount |
| On the copy: `replace-storage-secret`, `backup`, `doctor`, a deleted or current `ledger/`, deleted token files, a `restore` or a start without the log that is then undone | Refused |
| An old log beside the current `last-vote-log.json` | The log counts as lost |
| A clock that is a year ahead, and then a `restore` | Both earlier directories are refused |
| Copies from before and after a rotation, and then three more set changes | Refused, for their key or by the counter |
| A copy with a linked next key | **Started: [K1101](bugs/bug-k1101-next-key-has-its-own-counter.md),** fixed |
| A key directory that is read-only for the validator alone | **Started, and `doctor` passed: [K1100](bugs/bug-k1100-doctor-passes-an-unused-counter.md).** It now warns |
| A staged upgrade from 0.5.0 | This release refuses every copy. **The installed 0.5.0 starts one from before the activation,** as the changelog says |
| A move by `cp -aL`, which replaces the link by the key | **The original starts.** `doctor` warns in the new directory, and the manual now says so |
| Only the `*.log` files are moved away for one start, and then put back | **Started,** because that start gave their directory the required token. It is a case of K1 |

No honest start was refused after any of these:

- A SIGKILL at a sync of each of the four files of an advance, on up to three validators at once: 11 kills.
- A return to 0.5.0 with a restore and a rotation there, and a second upgrade.
- Three log volumes that are mounted after the start, and a vote in a substitute with and without a kill.
- `reconstruct-log` on two of four validators, and `restore` into an emptied `/var/lib/kiravale`.
- An empty counter file, and a key directory that is absent for 12 s while the validator runs.

A damaged counter refuses the start, with the remedy. With three full key volumes, running validators go on voting. **After a restart they do not, so commits stop** until a block is free, and then resume unaided.
That is the documented choice, and `doctor` now warns of it. Not run: systemd itself, a power loss on the key volume, and block-level snapshots.

## Edits of the device (K1047)

One byte was changed in the image below a loop device, and a buffered read still returned the original. The check before optimistic mode, the scrub and the vote log's recovery each found it on
ext4 (`data=ordered`, `data=journal` with blocks of 1 and 4 KiB, `inline_data`), ext2, XFS, Btrfs with and without copy-on-write, and an overlay above journaled ext4.
All three **missed it while another process mapped the file:** [K1102](bugs/bug-k1102-mapped-pages-hide-an-edit.md), open.

Not run: `chattr +j`, which the machine refused, fscrypt, ZFS, FUSE, kernels before 6.1, and edits of the indexes, which were still empty.

## Transfers that move no title (K1046)

30 wrong names went through ten routes: the command, files, the gateway and the Python SDK, each plain and encrypted, and Python's `submit_many` and ordered mode.
They had another Unicode form, case, dash or alphabet, added white space, a byte-order mark, a wrong, quoted or missing owner, or five forms of the stream's id.
**None was certified without updating the intended stream,** on protocol 6, or on protocol 5 with validators of either release. One name repeated that after an activation, with the same clients.

- Empty or misspelled writers, misspelled or repeated fields and columns, and `"false"` or `False` of a wrong type are all refused.
- A file that 0.5.0 imported adds no row when it is run again, with or without `may_create`, before and after the activation.
- After the activation, the command of 0.5.0 gets the rejection too.
- **An append after a failed creation creates the stream on protocol 5:** [K1103](bugs/bug-k1103-append-after-a-failed-creation.md), open.

The Rust SDK ran only below those routes. The relay has no streams.

## The other fixes

- `AsyncClient` sent 356 chains of a document, a creation and a transfer, all encrypted, and a third of the documents' tasks were cancelled before their first step. Meanwhile a validator was killed,
  a recipient replaced its key, protocol 6 was activated, and all four were killed. Each other call got a certificate of its position, and each chain was in order.
- Nine path options refused six forms of URL. The mirror refused another member's table, and wrote nothing.
- Not run: the console's three fixes, K1011, K680, and the text of K1049.
