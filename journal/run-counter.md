# A run counter beside the validator key

## Problem

The original of a moved data directory is a consistent snapshot, and three of four validators that started from theirs forked the ledger
([K1034](bugs/bug-k1034-moved-data-directory.md)). [No start-up rule](vote-log-rollback.md) can detect that without state that the copy does not reach.
The key directory is such a location, and the package has one by default. The arguments below are model-made.

## What is counted

| Option | Verdict |
|---|---|
| A counter in the data directory, raised at each start | A start that never votes makes the other copy unusable. A data volume that is reverted beside a current `vote-log/` is refused for nothing, and a copied data directory with an old log passes |
| **The vote log's token, which `vote-log/vote-tokens.json` already holds** | Chosen. It travels with the votes, needs no new file on the data volume, and release 0.5.0 raises it too, so a return to that release causes no refusal |
| The log's length, written without an fsync after each vote | It would also expose a snapshot from just before a kill. It puts a write to another volume before every vote, and needs an order across rotations and rewrites of the log. Not built |

## The order of the writes

The first design had two writes, the log's token and then the counter. It refuses nothing falsely, but is unsafe: a copy stores n + 1 and crashes, the original
then also draws n + 1 and votes, and the copy passes. The clock usually separates the two tokens, but not after it was ahead. So the counter file first reserves the token.

The three steps replace four small files, with eight fsyncs. They precede the first vote of a run.

## Snapshots of a running validator

With one advance per run, a snapshot passes until the next restart, which can be weeks later. So a sync of the log also triggers an advance on another thread, at most once
in 5 s, and a stop completes a pending one. No vote waits for those. Their effect on the latency of other fsyncs was not measured.
Advancing at each rotation of the log needs no timer, but never happens on a quiet ledger, and would stall the log's thread about once a second under load.

## Refusals that would be false

| Case | Treatment |
|---|---|
| The log is missing, as after `restore` | No refusal, because the validator rejoins. The start stores the required token in the empty directory, or a restart during the rejoin would be refused |
| `last-vote-log.json` is current and the log is not | The existing rule applies: the log is lost, or replaced by its linked copy |
| `init` with a key directory that has a counter | It creates no log. An empty log would claim that the key has never voted, and over f of those can fork the ledger when no peer knows better |
| The key directory is lost or old | A missing or lower counter refuses nothing, and the next vote renews it |
| The key directory is read-only, as a secret store's | The validator votes, and it and `doctor` warn. Any other write error stops votes like a disk failure |
| Several keys in one directory, or one key in several ledgers | The file's name has the key file's name and the ledger id. A name by public key would lose the count at each rotation |

An outdated log could instead count as lost, with no operator. But over f validators that start before their mounts would then rejoin in the originals, which stops commits.

## What remains

- A rollback of the whole machine, or a move that copies the key directory too, takes the counter along.
- A snapshot from the last 5 s of votes before a crash.
- An original that was copied before its `validator.key` became a link, and one that an earlier release starts.
