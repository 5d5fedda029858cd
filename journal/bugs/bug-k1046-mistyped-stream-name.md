# K1046: a transfer with a mistyped stream name was certified, and moved no title

Found by a model-made test.

**Symptom.** `submit --stream BL-7731 --writers X`, for the title `@Bank/BL-7731` or with the stream's id as its name, ended with a certificate and
exit status 0. The title kept its holder, who could transfer it again.

**Cause.** Every update without an expected version created its stream if that did not exist.

**Fix.** From protocol 6 such an update is rejected with the reason `version`, unless it has the new flag `may_create`. Under an earlier protocol the SDK reads
the stream before it signs (`crates/client/src/streams/creation.rs`). A read by the id of an existing stream fails, instead of proving that no stream has that name.

**Options,** all by analysis:

| Design | Why not, or why |
|---|---|
| Only a read in the SDK, with no block rule | HTTP, gRPC and earlier SDKs stay unprotected, and each first append to a stream costs a linearizable read for good |
| `expected_version = 2^64 - 1` means "exists", and an absent one still creates | No reader breaks, and appends need no name proof. But the default of a raw envelope, and every earlier client, would keep the bug |
| `may_create` only in the SDK, as a read followed by version 0 or none | No new encoding. But of two concurrent appends that may both create, one would get a final rejection |
| **A block rule for the existing encoding, and tag 2 of `expected_version` for `may_create`** | Chosen. Every client is protected at the activation, and the flag is exact. The cost: a reader of 0.5.0 cannot decode an entry that has the flag |

The rejection reuses the reason `version`, so that readers of 0.4.0 and 0.5.0 decode it. A 64-digit hexadecimal name stays valid, because members derive invoice names from hashes.

**Retries.** `may_create` is signed, but is neither content (R2) nor part of a row's hash. So a request or a file of 0.5.0 finds its original with or without the flag.

**The SDK before protocol 6.** A client learns the protocol from the registry of f + 1 validators, at its first update without an expected version, and keeps "6" for good.
That costs one linearizable read per client. Under an earlier protocol it asks again every second, omits the flag, and reads each stream once, unless one of its own calls may create it.
A file that appends to 2,000 distinct streams, on four validators of 0.5.0 and a busy machine, took 0.7 s with that release's command, 28 s with a linearizable read for each
stream, and 4.0 s now that one validator's certificate proves the stream first (dev builds, one run each). Protocol 6 needs no such read.
A wrong guess on the way: the registry of an empty ledger said protocol 4, which would have stripped the flag from a new ledger's first request. It now names the protocol of the coming block.

Before protocol 6 only the builder refuses `may_create`. A check at admission would let validators that lag behind the activation reject a request that another one then records.

**What remains.** Before the activation, a request that is signed outside an SDK, or by an earlier one, still creates a mistyped stream. A `may_create` that is pending at
the activation, or is signed within a second after it, is rejected if it would create its stream. A name that is mistyped beside version 0 or `may_create` creates that stream, as asked.

**Tests.** `from_protocol_6_only_version_0_or_may_create_creates_a_stream` in the ledger, `system_tests/test_stream_creation.py` for the command, files, HTTP, the gateway, both
verifiers and an activation, and one test in each SDK.
