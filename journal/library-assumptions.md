# Assumptions about libraries and the kernel

A model-made check of the code against the source of hyper 1.13.1, h2 0.4.21 and tonic 0.14.11, and against the Linux
manual pages 6.03. It was done by reading; only the first and the fourth correction have tests.

## Wrong, and corrected

| Assumption | Source | Fact | Change |
|---|---|---|---|
| A caller without a token costs no memory | tonic `codec/decode.rs` | The decoder reserves a message's declared length, up to 4 MiB by default, before it arrives. The health service takes such callers, with 64 calls on each of 1,024 connections | Health and reflection accept 1 KiB |
| A client may cancel any of its 64 calls | h2 `proto/streams/recv.rs` | Above 20 streams that are reset before the server accepts them, h2 closes the connection, with its submission stream. A paused validator and timed-out reads suffice | The limit is 64 |
| An 8 MiB stream window gives 28 MB/s at 300 ms | tcp(7) | Autotuning stops at the maximum of `tcp_wmem`, by default 4 MiB, so at most 14 MB/s. Emulated links hide this | The package raises both maxima to 32 MiB, and `doctor` checks them |
| A follower that is not read delays no other call | hyper `body/incoming.rs` | Unread bytes also count against the connection's window. With 16 MiB, two unread followers blocked the client's submissions at that validator | The Rust SDK has 128 MiB |
| A synced file survives power loss | fsync(2) | Its directory entry needs an fsync of the directory. `keygen` printed a public key, and `submit` reported a saved certificate, without one | Both sync the directory |

## Confirmed

| Assumption | Source |
|---|---|
| A message above the limit fails with `OUT_OF_RANGE` before it is buffered. A client accepts 4 MiB, which is above a 1 MiB range with its proof | tonic `codec/decode.rs` |
| Header lists are limited to 16 KiB, and a stream's send buffer to 400 KiB, so a reader that stops holds little | hyper `proto/h2/server.rs` |
| h2 closes a connection whose unread DATA frames are too small. The budget is half of the connection window, at most 255 per frame: 32,896 frames or more. A stream whose reading has stopped is sent none, because the SDK keeps at most 4,096 requests unanswered | h2 `proto/streams/counts.rs` |
| The server pings idle connections. The client pings only while a call is open, and TCP keepalive covers the rest | hyper `proto/h2/server.rs`, `client/conn/http2.rs` |
| An HTTP/1.1 connection buffers at most 64 KiB and 100 headers. The header timeout also runs while it is idle, and does not cover a body | hyper `server/conn/http1.rs`, `proto/h1/conn.rs`, `proto/h1/role.rs` |
| The body limit applies while a body is read, whatever length it declares. JSON nests at most 128 levels | axum-core 0.5.6 `ext_traits/request.rs`, serde_json `de.rs` |
| Without CAP_NET_ADMIN, BBR must be in `tcp_allowed_congestion_control`. Tests run as root and would not notice, so the package sets it and `doctor` tries it as the service's user | tcp(7) |
| `SO_RCVBUF` is capped by `rmem_max`, which is why it is not set. Rebinding a port needs `SO_REUSEADDR` on both the old and the new socket | socket(7) |
| Keepalive probes only idle connections. With unacknowledged data TCP takes 13 to 30 minutes to fail, so the application's own timeouts are needed | tcp(7) |
| The vote log syncs its directory after each creation and rename, before it reports the step; so do `replace_file`, new directories, segments and index runs | fsync(2), against each call site in `crates/ledger` |

## Left open at first

Neither hyper nor tonic limits the time for a request body; [api-limits.md](api-limits.md) has the limits that were added.

After a failed fsync the file's pages are evicted with `POSIX_FADV_DONTNEED`, but posix_fadvise(2) promises only an attempt. If a page stayed
cached, recovery could take an unwritten vote for durable. It now reads the vote log with `O_DIRECT`. The ledger's own check does the same, and peers
have its content.

## Packaging

| Assumption | Check | Result |
|---|---|---|
| `cargo install --git` builds what a checkout builds | `cargo install -v`, and the binary's symbols | It has `lto=thin`, but it ignores `.cargo/config.toml`: no IFMA symbol of curve25519-dalek, against 19. A manifest cannot set that flag on stable Rust, so the manual installs from a clone, and the package is built in the checkout |
| The unit's sandbox permits what a validator does | `strace -f` of a start, a commit, a scrape, a rejoin and a stop, as the package's user | All 73 system calls are in the filter. No mapping is writable and executable, and no file is written outside the data directory. The unit has not run under systemd itself |

## Storage

Also model-made, against the manual pages, the kernel's `mm/fadvise.c`, and small programs on ext4 and tmpfs.

| Assumption | Check | Result |
|---|---|---|
| Every edit changes a file's ctime | mmap(2), and a program | **Wrong.** Through a shared mapping the first write changed it, and later ones did not. Reads, the scrub and a whole re-read compare hashes and still find such an edit; the watch for changed files and an incremental S1 check do not. `docs/storage.md` says so |
| Only a write changes it | inode(7), and a program | **Wrong** in the harness. Adding or removing a hard link changes it; renaming the directory does not |
| `fdatasync` makes a new length durable, after an append or a truncation | fsync(2) | Confirmed: it flushes the metadata that a later read needs |
| A checkpoint may become durable before the names of new table files | fsync(2), `recovery.rs` | Harmless. Opening finds too few records, and rebuilds the indexes |
| The trade index needs no directory sync | fsync(2), `trade_index/mod.rs` | Confirmed. A run is synced before its rename, and a lost name leaves a gap from which it is rebuilt |
| `POSIX_FADV_RANDOM` affects only its own open file | posix_fadvise(2), `mm/fadvise.c` | Confirmed, so a scan beside a look-up keeps its read-ahead |
| `POSIX_FADV_WILLNEED` does not wait for the data, and covers partial pages | The same | Confirmed |

## Locks, direct reads, clocks and the log

Model-made, by reading the manual pages 6.03 and the source of tracing-appender.

| Assumption | Source | Result |
|---|---|---|
| Closing a descriptor releases its lock | flock(2) | **Wrong** while another thread starts a child, which holds a copy until its exec. A process that initializes a directory and then starts its validator could be refused. The lock is now released explicitly |
| An exclusive lock works on any descriptor | flock(2) | On NFS it needs one that is open for writing, as that of `lock` is. Locks of directories on NFS were not checked |
| `O_DIRECT` can be set after the open | fcntl(2) | Confirmed. Reads may [still be buffered](bugs/bug-k1047-buffered-direct-reads.md) |
| A direct read may use a heap buffer | open(2) | Only if the process does not fork meanwhile. A validator starts no child |
| A rename fails between two mounts of one file system | rename(2) | Confirmed, with `EXDEV`, which `restore` handles |
| The dumpable flag stays cleared | prctl(2) | Confirmed unless the process changes its user or group, which it does not |
| `IP_MTU` needs a connected socket | ip(7) | Confirmed |
| `CLOCK_BOOTTIME` counts a suspend, and cannot be set | clock_getres(2) | Confirmed |
| Closing the log cannot block | tracing-appender `non_blocking.rs` | It waits at most 1.1 s, but prints to standard output if its queue is full. The exit timer of 2 s covers both |
