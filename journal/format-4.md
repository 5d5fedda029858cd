# The formats of release 0.4.0, specified together

**Problem.** Live set changes, upgrades, quotas, streams, encryption and four bug fixes each add signed or stored bytes. Added one by one, they
would compete for variant numbers and need a migration each. This entry allocates all of them. It is a plan: `docs/formats.md` specifies each part
once it is built, and then takes precedence. The notation is that of `docs/formats.md`.

## Rules

1. Released bytes keep their meaning. A change adds a variant, a kind or a version, and decoders keep the old ones.
2. The envelope and leaf of a plain record, the header, the votes and the `set_change` payload do not change. So a 0.3.0 verifier accepts
   the certificate of a plain record, also after a set change.
3. Whatever a 0.3.0 reader could misread has an unknown version, kind or variant, so it fails to decode.
4. A changed block rule applies under `RuleVersion::Current` only. `RuleVersion::Third` completes the blocks that 0.3.0 had voted for.
5. Replaying released history leaves every new field of the chain state at its default. A validator that loads a checkpoint of format 3, with
   `ChainState::deserialize_format_3`, and one that replays the blocks must reach the same state.
6. Every new signature, hash and MAC has a tag of its own.

## Member ids

A `MemberId` is a `u16`: the number of other members that were in a validator set before the member's first. It follows from the genesis file
and `validator-sets.json`, so clients and offline verifiers compute it. A member that is added again keeps it.

The registry's own index was the obvious choice, and fails: it counts candidates that never joined, which no set change shows. The cost is that a
new member has no id until its seal, so links name a candidate by its key.

## Allocations

| Space | New values |
|---|---|
| Envelope version | 3: with stream updates. 2 is the tag of a hint |
| Entry kind | 134 `rejection` |
| Batch version | 2: `owner` is a `MemberId` |
| Governance entry | 5 cancel, 6 stage protocol |
| Governance action | 13 add validator with a proof, 14 activate protocol, 15 set quota, 16 register encryption key, 17 register client with attributes, 18 reassign stream |
| Complaint cause | 6 planned stop (`u16`) |
| Receipt query | 3 `member_request`, 4 `stream` |
| Offense | 4 `false_absence` |
| Exit status | 5 stream rejection, 6 the end of a stored ledger is unknown, 7 incomplete cross-check |
| Vote log file version | 3, with parity slots |
| `ledger/format` | 4, with the manifest and the storage secret |

## Governance

| Structure | Fields | Meaning |
|---|---|---|
| cancel | none | It takes the request id of a rejected entry, which R2 then excludes for good |
| add validator | `member`, governance `key`, its `proof`, keys, addresses | Action 4 is only replayed. The proof is that of a governance key, for this ledger id or for 32 zero bytes |
| stage protocol | `protocol: option<u16>` | Signed by a validator key. None withdraws |
| activate protocol | `protocol: u16` | The registry, and not the `set_change` payload, says which seal activates it (rule 2) |
| set quota | `member: option<string>`, `capacity_bytes: u64`, `refill_bytes_per_day: u64` | Without a member it sets the default |
| register encryption key | holder (0 member, 1 auditor, each with a name), X25519 `key` | A member's own action. A member proof covers it |
| register client with attributes | `member`, proven key, `is_read_only: bool`, `label: string` | |
| reassign stream | `stream_id`, `expected_version: u64`, writers | |

By rule 5, no bucket is charged before the first block of protocol 4. That block must therefore be recognizable in the ledger: its `inputs_digest` has a new tag
([storage-quotas.md](storage-quotas.md)). The seal of version 2 below was not needed, and streams depart from their plan ([streams.md](streams.md)).

## Seals

Seals, Matches and handovers keep their layouts. [K323](bugs/bug-k323-slow-disk-elected.md) did not need the planned version 2.

## Receipts and evidence

| Structure | Fields |
|---|---|
| query `member_request` | `member: string`, `request_id: uuid`. It matches the records of every client key of that member |
| query `stream` | `stream_id: digest`. It matches the entries that made a version of that stream |
| offense `false_absence` | a false response, and a member proof under one head for the signer of the omitted entry |

A false response may accuse an auditor's key, so that it covers replicas.

## Streams

`docs/formats.md` has the formats, and `journal/streams.md` says where and why they depart from this plan.

## Compact certificates

They need no new format. `set_changes` is optional in version 2, so a compact file omits it, and is undecided without `validator-sets.json`.

## Confidential payloads

`docs/formats.md` has the formats, and [confidential-payloads.md](confidential-payloads.md) says where and why they depart from this plan.
