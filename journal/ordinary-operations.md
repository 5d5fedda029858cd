# Volumes, host limits, processors and the console

## Volumes

`restore` renamed `ledger/` and `vote-log/`. That fails for a mount point, and for a symbolic link it silently puts the new
ledger on the wrong volume. Detecting mounts needs `statx` for bind mounts, and misses nested ones. So it now moves files and
not directories, and on `EXDEV` keeps them in a subdirectory of their own volume. The move is no longer atomic. The vote log
goes first, and a log that lacks its newest file counts as lost.

A key may be group-readable only if it is read-only or another user owns it, which is how secret stores provide files. A
user's own file with mode 0640 is more likely an accident of the umask, and is still refused.

## Limits

- **Core dumps.** `LimitCORE=0` does not apply to dumps that are piped to a program. Every command now clears its dumpable
  flag. The cost: a debugger or profiler needs privileges to attach.
- **File descriptors.** API connections get at most five eighths of the limit. If none is left anyway, the validator stops
  voting as after any failed write, names the cause, and resumes by itself.
- **Oversized bodies.** The status 413 was sent, but the reset of the upload hid it. Up to 64 MiB are now read and discarded.

## Processors and `cargo install`

blst was compiled for the build machine. With `portable` it selects ADX at run time. A test runs a voting validator under
QEMU's baseline processor, so it also covers every other library.

`cargo install --path` reads `.cargo/config.toml`, also from a parent directory, which we confirmed with a small crate.
`--git` does not, and a `RUSTFLAGS` variable replaces its flags:

| Setting | With | Without |
|---|---|---|
| dalek's IFMA backend: one signature, three alternated runs on a busy machine | 29 to 35 µs | 43 to 53 µs |
| No CPU jitter in the TLS library's seed: `get` (`command-start-up.md`) | 15 to 17 ms | 50 to 65 ms |

Batches of five or more signatures use another library, and are not affected. Neither crate has a feature for its setting, and
a manifest cannot set flags or variables for a dependency on stable Rust. Patched copies of two cryptographic libraries would
close the gap, but would miss their security updates. So the documented command uses `--path`, and `--git` remains slower.

## The console

- The page turned stale only when a call failed, and a call to a suspended process never does. A separate timer now judges
  the age of the data, from the time of its request.
- State is in the query string, because the fragment carries the session token. The token moved from session storage to
  local storage, without which a link in a new tab has no access. It ends with the process either way.
- The table paused while it had the focus or the pointer, which Escape leaves there. It now pauses for 3 s after input, says
  so, and keeps the focus across updates.

## Examples

A test requires that each section of the users' pages that has an example is named by a test. Not run: the lines that need
`sudo apt`, systemd or a Git server, and the examples that build or measure the project. For the latter a test checks only that
their files, packages and targets exist.
