# Locking a data directory

## Problem

A lock belongs to an inode. Once `lock` was deleted, a second process created another, truncated the live ledger as if it
had a torn tail, and only then failed to bind its ports. `reconstruct-log` also truncated a donor's log without any lock.

## Options

| Option | Result |
|---|---|
| Bind the ports first | Does not cover `restore`, another configuration or another network namespace |
| Watch the lock file and recreate it | Leaves a window, and fails while the validator is paused |
| Lock the directory | Cannot be deleted without its content, and covers every path to it. Misses a shared `ledger/` or `vote-log/` |
| Also lock the state directories and their subdirectories | Chosen. Each start of an instance adds those that are new |

The lock file stays, because 0.1.0 locks nothing else. It is created last, so a refusal changes nothing. Donors' logs are only read. Single
files that are hard-linked into another directory are not covered; `bench` shares full segments in that way.
