# MACs for what no certificate covers

## Problem

[tamper-repair.md](tamper-repair.md) rejected a MAC because the key lies in the same directory, and trusted a file that was older than the
head. Both arguments were wrong. Write access does not imply that the key can be read: a storage administrator, a restore script or a bad
disk has only the former. And a file becomes older than the head as soon as another block commits. The tests of
`crates/cli/tests/end_to_end/edited_files.rs`, run against the binary of 0.1.0, gave these results:

| Edit, with the CRC recomputed | Result in 0.1.0 |
|---|---|
| A page of the request index, through a shared mapping | A signed "absent" for a certified request |
| A key in the checkpoint's client table, one block before a restart | The same |
| A client key in the checkpoint's registry | An unregistered key reads the ledger |
| A tree file replaced by a rename | Neither repaired nor extended after 120 s |

## Options

| Option | Why not, or the cost |
|---|---|
| A hash of the state and an index root in each header | It would let peers check the state too, but it changes every certificate, and an authenticated set costs several hashes per insertion |
| Compare the index with the blocks before each first absence | That was the old audit. It takes a whole re-read after every start, and misses an edit after it |
| A MAC on every derived record | Two more MACs per entry for tables whose every use is verified against the certified root anyway |
| **A MAC on the checkpoint and the request index only** | Two MACs per 32 entries, on a background thread |

Medians of four runs each of `store_benchmark /dev/shm random 900`, in CPU µs per request. The two versions ran side by side on four hardware
threads of a machine with a load average of about 60, so single runs vary by 25% and only the absence of a large change is shown:

| | Build | Commit | Background | Check |
|---|---|---|---|---|
| 0.1.0 | 1.04 | 1.05 | 0.22 | 1.32 |
| With MACs | 1.16 | 1.13 | 0.22 | 1.26 |

The build without any look-up, which is the same code in both, moved from 0.79 to 0.86 in these runs.

### On `peak.toml`

Three alternated pairs on an otherwise idle 32-thread machine: 0.1.0, and 0.1.0 with the eleven commits that first fixed the wrong
answers. Flow control, and the fixes that followed the review, are in neither. Sustained phase, no switch:

| Pair | 0.1.0: p50 / p99, cores | With the fixes | Change of p99 | Change of CPU |
|---|---|---|---|---|
| 1 | 338 / 438, 23.3 | 354 / 456, 23.3 | +4.1% | 0% |
| 2 | 402 / 604, 22.1 | 390 / 587, 23.1 | -2.8% | +4.5% |
| 3 | 353 / 458, 23.4 | 361 / 459, 23.8 | +0.2% | +1.7% |

The median pair costs 0.2% of p99 and 1.7% of CPU, and the largest validator about 30 MB. Two single figures exceed 3%, but the
host's speed moved p99 by 38% between pairs. An earlier attempt overlapped other load, and was discarded.

## Decisions

- **Older copies.** A checkpoint is a function of the chain up to its header, and opening links that header to a certificate, so an older
  one is true. Run ids are reused after a crash or a rebuild, so each run's key has a random nonce from the checkpoint.
- **Key rotation rebuilds the indexes.** Wrapping one lasting secret under each new key would avoid that, but the holder of the old key
  could then forge files for ever, and a stolen key is the main reason to rotate. The rebuild ran at 330 to 420 MB/s on the busy machine.
- **Backups use a public key.** A restore reads only their blocks, so `backup` need not read the validator's key.
- **The index audit is deleted.** It would still catch an intruder who had the key, but never covered the registry, and such an intruder
  needs a rotation anyway.
- **Erased certificates have a MAC,** and the checkpoint counts the records. Readers skip invalid records, so an editor could otherwise
  delete all but the last certificate unnoticed, and with them the validator's ability to serve catch-up.

## What the seeded test found

- After a repair had moved the head's certificate to an earlier record, the next start stored it a second time, out of order.
- The scrub and the S1 check rewrote `genesis.json` at once through one temporary file. The loser's error restarted the validator.
- That restart then failed for ever, because one flipped bit made `ledger/format` name another ledger. Certificates now decide that.

Our first edit of the client table, a lower highest id, did not fool 0.1.0: replay raised the id again.
