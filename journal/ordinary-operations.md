# Ordinary operations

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

## Name servers

A look-up ran inside the 5 s dial timeout and in the blocking pool. With a silent first name server it took 5 s, so no dial
succeeded, and the abandoned look-ups filled the pool that reads use. An asynchronous DNS library would bypass `nsswitch.conf`, on
which banks' hosts rely. So `getaddrinfo` stays, on a detached thread, once per host, with its last result kept. In the test a look-up
takes 6 s: before, nothing committed in 30 s; now validators vote 12 s after a cold start. It also found that `status` gave up after 5 s.

Addresses race as in RFC 8305, through TLS. The hello is outside the race, because a second hello would replace the winning
connection at the acceptor whenever the round trip exceeds the 250 ms between attempts.

## Logs and probes

`tracing-appender` writes the log. Its guard prints to standard output if its queue is full at the end, and the panic message and the
final error go directly to standard error, so a timer ends the process 2 s after any of them begins. A blocked log does not
fail `/healthz`: the validator works, and a restart would cost a mode switch. The probe measures one step of a thread and not the
time since a commit, which would fail on an idle ledger and restart every validator during a partition.

## Stock TLS clients

| Option | Verdict |
|---|---|
| An operator's certificate from a public authority | 31 renewals, and trust no longer follows from the genesis file. |
| Only an ECDSA certificate | It breaks every client that pins the Ed25519 key. |
| The validator's key issues both, and the client's signature schemes select one | Chosen. grpcio accepts an Ed25519 issuer. |

The root has no valid self-signature, so a client derives it from the genesis file and contacts nobody. grpcio 1.86, Java 17, curl and
OpenSSL in strict mode accept it. There is deliberately no bundle of all roots, in which one member could certify another's host.
`genesis.json` cannot gain the ledger id, since released readers refuse unknown fields.

## Missed and unmovable keys

A validator that missed every peer's rotation could pin no key. Set changes prove themselves, so it downloads them from whichever key
answers, with a token that is valid only for that key. The SDKs' ordinary calls do not, as that would show a client's key to an unknown server.

If `validator.key` is a mount, the rename at a rotation fails. Refusing to start would take a validator away at a seal that its
operator does not time, so it keeps reading `next-validator.key` and warns.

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
close the gap, but would miss their security updates. So the documented command uses `--path`, and `--git` remains slower. Refusing to compile
would also stop builds that need their own flags, such as a distribution's, so `doctor` reports such a binary instead.

## The console

- The page turned stale only when a call failed, and a call to a suspended process never does. A separate timer now judges
  the age of the data, from the time of its request.
- State is in the query string, because the fragment carries the session token. The token moved from session storage to
  local storage, without which a link in a new tab has no access. It ends with the process either way.
- The table paused while it had the focus or the pointer, which Escape leaves there. It now pauses for 3 s after input, says
  so, and keeps the focus across updates.

## Examples

A test compares the code blocks of the README and of `docs/` with the calls that read them in the system tests. It also refuses commands in
a block without a language. Its first version looked only for a heading's text, and skipped the README and the developers' pages.

| Examples | How they run | Not covered |
|---|---|---|
| `git clone`, `cargo install`, the README, `deploy/debian/build` | Unchanged, with one release build for all. No test had run a binary without `fault-injection` before | |
| `sudo`, `apt`, `systemctl` | In a chroot on an overlay of the root file system. In place of `--now`, the test starts the installed unit's `ExecStart` with its user and limits | systemd's sandbox. Booting systemd would need the machine's control groups, and its sysctl service would change the machine |
| Benchmarks, searches and campaigns | With the test build, four validators and a workload of one second | `cargo build` and `cargo test` only resolve their packages and features. The fuzzer and the mutants need builds of their own |

Running them showed that the documented storage benchmark had an argument that its usage no longer listed, and that it panicked on a short run.

## Caveats in the manual

A model-made review of every warning found one leak under default settings: a `Follow` stream outlived its token, so a stolen token
read all future entries. It now ends. Two others described behavior that no longer exists. These stay, because no check can decide them:

| Caveat | Why |
|---|---|
| An offline verifier without a set change trusts the retired set; a truncated ledger verifies as an older one | Nothing offline proves that no later block exists. |
| A validator or replica that is cut off accepts a revoked key | It has no block from the revocation on, so the key reads only what it was entitled to. |
| An old vote log, or a second `init` with one key, can vote twice | It is one of the f faults ([why](vote-log-rollback.md)), and `restore` forces a rejoin. |
| A Match misses an edit that follows its read | Any check has a last read. |
