# A copy of each file's last sector

## Problem

An append to a segment, to `certificates` or to a table rewrites the sector in which the synced bytes end. A disk without atomic sector
writes can destroy that sector in a power loss. The vote log is pruned as soon as the ledger is synced, so those bytes are then the
validator's only copy of certified blocks.

We had accepted that, because the loss must hit every honest validator. But validators prune and write checkpoints at nearly the same
ledger positions, so one power loss on all finds the same sector open on all. [wrong-answers-review.md](wrong-answers-review.md) halted four
validators that way. The tables have the same flaw: a peer whose `entries` table is torn cannot serve the range that would repair it.

## Options

| Option | Assessment |
|---|---|
| Pad each sync to a sector, as the vote log does | Segments would differ between validators, and catch-up and repair address them by offset |
| Pad each block | A block at 10 tx/s has about 1 KB. It would also change the released stream |
| Prune the vote log one sync later | It covers neither imported blocks nor the tables, and a torn sector below the checkpoint forces a rebuild of 45 minutes per TB |
| **Copy the partial sectors at each sync** | At most 56 KiB and two fsyncs per sync, on the syncing thread. At peak load there is about one sync a second |

Only the last was built. The previous copy stays valid until the new one is renamed over it, which happens after the files are synced.

A start restores a sector only if the file still has its synced length. It keeps the replaced bytes, writes a damage record and starts a
fast scrub, because it cannot tell a torn write from an edit. The copy has a MAC, so that an editor cannot make a validator overwrite its
own blocks with it.

## What failed

The copy is read from the files. The seeded test of edited files replaced `certificates` under a running ledger with another valid file,
which passed the check, and the next start then restored the older sector and reported damage. A check that passes now renews the copy.
