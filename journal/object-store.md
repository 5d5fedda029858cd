# The ledger in an object store

## Problem

Ten years are 3 billion records and 2.5 TB. All of that is on each validator's disk, and a backup directory needs it again. One layout in an
S3-compatible store should serve backups, restores, new members and cold storage. **Backups and restores are built. Cold storage is the plan at the end.**

## What the layout must do

| Use | Needs |
|---|---|
| Backup | Any length, also a few blocks. No object is rewritten, so the bucket can be write-once. A run resumes from the objects alone |
| Restore, joining | Verification of each object in parallel, from the genesis file alone. Any member's store will do |
| Cold look-up | At most two requests, and no listing |
| Repair | A new name for the same blocks, from a peer that has its certificates at other blocks |

## Options

| Option | Result |
|---|---|
| A copy of the `ledger/` directory | The last segment, the certificates and the manifest change in each run, so they would be rewritten, or stored again in full |
| One object per sealed segment of 64 MiB, as first planned | Its name follows from the offset. But a backup's last segment is partial and needs a second kind of object. A segment starts inside a block, so it cannot be verified alone, and its certificates need a third kind |
| A manifest that lists the objects | 160,000 names for each run at 2.5 TB, and one damaged manifest loses all. A listing of that many takes 160 requests |
| **Packs: whole blocks that end at a certificate, named by their offsets** | Built |

A pack has about 16 MiB, so no upload is multipart: S3's limits on parts do not apply, and an interrupted upload leaves nothing to abort. Only a commit above 5 GiB would not fit, and is refused.
The stream's bytes come first, so the local table of entry offsets also addresses a pack, and an entry never spans two. The trailer has the parent header, the frontier and the certificates.

**Overlap is permitted.** The first idea was that a replacement has the offsets of the damaged pack, but another validator has no certificate at that block. A reader instead takes, at each offset, the
pack with the highest revision that holds it, and skips the blocks that it has. That greedy choice has no dead end. It also covers the packs that an interrupted or a concurrent run has left.

**One procedure.** A run verifies the store up to the first defect, uploads from the last verified certificate past that defect, and repeats. The end of the backup is the last defect. So each upload is read back and
verified against a certificate before a snapshot covers it, and a store that returns other bytes fails the run instead of looping. A service's checksum would prove only the upload (L7).

**A snapshot** states the verified end, which shows the loss of the last packs, and has the small files. Nothing shows the deletion of the last snapshots together with their packs: only the bucket's retention prevents that.

**A restore resumes** from its staging ledger, which it verifies again, because whoever edits the data directory can edit that. It keeps the ledger only after a kill or a failed request.
Any other failure deletes it, so a ledger of another history cannot block the next attempt.

**Credentials** come from the variables or the shared file, and are passed to the library explicitly. Its default would ask the metadata address of the host's network. So instance roles need
`aws configure export-credentials`. S3 repeats the session token in the body of `SignatureDoesNotMatch`, and the library puts that body into its error, so errors are redacted.

| S3's behavior | Treatment | Test |
|---|---|---|
| 1,000 names a page | The library follows the token | 1,100 foreign objects |
| 503 and 500 | Repeated with backoff for 60 s | Each request is throttled once |
| `If-None-Match: *`, with 412 after a lost response | Counts as written, and reading it back decides | Each upload's response is lost |
| Object Lock needs a checksum | Every upload has SHA-256 | The header only |

rclone's server ignores `If-None-Match`, so the tests' proxy enforces it. A run writes only names that its listing lacks, so such a store loses only the protection against concurrent runs. One manual backup and restore also passed on SeaweedFS 4.18, which enforces it. Nothing was run against AWS or over TLS, and no rate was measured.

One run of those tests hung. The first guess, a quadratic listing, was wrong: it took 0.2 s. A goroutine dump showed that with `--dir-cache-time=0` rclone's expiry timer had started 4 million goroutines and starved the request.
The tests now restart the server after they edit its files.

The library's HTTP client compiles TLS 1.2 into rustls. The validator, the clients and the gateway each select TLS 1.3 explicitly, so they do not offer it.

## Not built

- `audit verify` and `--from` do not read a bucket. `backup` verifies one, but needs a data directory.
- `doctor` has no store to check until the setting below exists.

## Plan for cold storage

Two settings: `object_store_url` and `local_window_gb`. Each step can land alone.

1. **Owner marker.** Before its first eviction a validator creates `owner.json` with `If-None-Match`: its member's name, which outlasts key rotations, and the id of its data directory. It reads it back, and refuses to evict if
   it names another. It first proves that the store refuses a second creation. Backups to that prefix from other members stay permitted, because they only add verified packs. `doctor` runs the same checks.
2. **Uploader.** A thread of the validator runs `BackupWriter::copy_blocks` on its own `LedgerSource`, from the catalog's end, whenever a segment is sealed, and then writes a snapshot. A cold store is then also a backup. An outage only lets the disk grow.
3. **Catalog.** `ledger/cold-packs` is a record file with MACs of (start, end, revision, BLAKE3 of the object, last verification), 10 MB at 2.5 TB. A record is appended and synced after the read-back. The manifest's statement then gets
   `evicted_bytes`, a multiple of the segment length below both the catalog's end and the last checkpoint. Only after that sync are segments deleted. So a crash at any step leaves a file too many, never one too few, and
   a missing segment above `evicted_bytes` is damage as today. A lost catalog is rebuilt from the listing and the ledger check. This needs a new ledger format number.
4. **Reads.** `Segments::read_part` sends offsets below `evicted_bytes` to a `ColdReader`: one ranged GET, or two at the end of a pack for a range. Entry offsets and the Merkle tree are local, so a look-up with its proof takes one request, and is verified
   against the head as today. `locate_block` and `export_range` read headers through the same path, and should fetch whole packs. An outage is a retryable error that is no damage, and `try_read_certificate` returns `WouldBlock` for a cold offset.
   The builder reads no segment, so commits cannot wait for the store.
5. **Checks and repair.** The scrub and S1 treat each catalog record as a stored file, and read it with `read_packs`. A defect is damage of those offsets (T3), which blocks optimistic mode. The repair fetches the range from peers as today, and writes a pack with the
   next revision instead of `overwrite_bytes`. The rebuild of the indexes, `audit verify` and `backup` scan through `Segments`, so they need the credentials.
6. **Joining.** With the setting, `restore` imports as now, uploads to the new validator's own store, and evicts as it goes, so it needs only the window.

What stays on local disk at 3 billion records: the window; the vote log; the request index, 100 GB; entry offsets and the tree, 105 GB; stream states, 100 bytes each; the trade index; certificates, 9 GB. That is about an eighth of the blocks.
