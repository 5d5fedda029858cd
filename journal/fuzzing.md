# Fuzzing

## Problem

No bytes from a peer, a client or the disk may panic or allocate without bound. Release builds abort on
a panic, so one such input from a member stops every validator.

## Design

One `Target` per input source, run by a seeded mutator in the tests and by libFuzzer. `cargo fuzz` works
on stable Rust with `--sanitizer none`; its binary is a separate workspace so that CI needs no C++.

| Question | Options | Choice |
|---|---|---|
| Private decoders (hello, frames, gRPC handlers) | Export them under a feature, or go through a socket | Sockets to a validator in the process: no production API changes, and the handlers behind the decoder run too. It costs speed (115 to 7,000 inputs/s against 14,000) and exact coverage feedback |
| Signed consensus messages | Generate messages from nothing, or edit live ones | Edit live ones in the simulator, then repair digests and signatures. A generated message rarely names the current epoch, view and parent |
| Field boundaries | Derive `Arbitrary` on every type, or record Borsh's writes | Borsh writes each primitive with one call, so a recording writer finds every field of every type |
| Checksums | Leave them, or repair them | Both. Without the repair nothing behind a checksum is reached |

## Findings

Both are behind a valid checksum, so they need an edit or a software fault, not a torn write.

1. **Vote log replay trusted validator indexes.** A logged certificate with signer 16 of 4 panicked in
   the fetcher, at every start. Replay skips signature verification, which is what bounds indexes and
   rounds on the live path. `Record::decode` now checks the ranges, and a failure is state loss (D4).
   The seeded test found it in its first run.
2. **`export_range` overflowed** on a block offset of 2^64 - 1 in the index. It now counts as damage,
   which rebuilds the index. libFuzzer found it after about 11,000 inputs; the test's seeds now set the
   leading integers of every file to their maximum.

No input from a peer or a client caused a failure.

| Targets | libFuzzer time | Inputs |
|---|---|---|
| `request`, `batch`, `message`, `genesis_file`, `certificate_file` | 120 s each | 1.7 to 2.6 million each |
| `key_file`, `config_file`, `vote_log_files`, `range_import`, `peer_frame` | 120 s each | 0.6 to 1 million each |
| `vote_log_records`, `api_response`, `peer_stream` | 120 s each | 97,000, 20,000, 14,000 |
| `api_call` | 180 s | 54,000 |
| `ledger_files` | 240 s | 18,000, and a sweep of 11,000 extreme values over the start of 14 files |
| `consensus` | 600 s | 3,200 programs of up to 32 edits, and 8,000 more from the seeded mutator |

These runs are short, and shared a saturated machine at the lowest priority. `consensus` and
`ledger_files` are slow enough to deserve hours.

## Wrong guesses

- The first `consensus` target passed 2,700 programs while testing little: peers ignore a validator for
  30 s after its first invalid message. That time is now `Parameters::fault_penalty`, and the target
  sets it to zero.
- To check the corrected target, nine range checks were removed from the core, one at a time. The 60
  programs of the test catch seven. The signer check of a handover's histories needed up to 1,500. The
  length check of a Match's round trips survived 1,500, probably because the edited Match must be its
  signer's last before a seal.
- `api_call` ended silently after 29 inputs. libFuzzer's `main` does not ignore SIGPIPE, as Rust's does.
