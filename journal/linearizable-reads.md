# Linearizable reads by default, and the read lease

It covers U4, K14, K196, K259, K307, K326, K350, K352 and U5.

## Problem

A server answered from its own ledger, however old that was.

- `get` and `timeline` omitted a certified record if the f + 1 validators that answered lagged or lied (U4).
- A server that was cut off served a revoked key without a time limit (K14). A replica stopped only at an authenticated refusal,
  so each way to lose `key-succession` was one more bug (K259, K307, K326).
- A server that took itself for current refused a newly registered key finally (K196).

## Decision

One mechanism serves all three: the server makes the linearizable read of T5 itself. When its ledger reaches the head of a read that began
at t, it is confirmed at t. An absence, a timeline and the refusal of a key need a confirmation after the call arrived. Any other read needs
one within `read_lease_s`.

The SDK does not trust a server's confirmation. It sends `allow_stale`, and asks a quorum itself, but only after f + 1 validators have reported
an absence. An entry proves itself, so a read that finds one costs what it did, and works without a quorum until the lease ends.

| Option | Why not |
|---|---|
| Renew the lease from heartbeats, which is free | A process that was paused reads old heartbeats from its socket, and would renew with them. A hung core keeps its last status. A replica has no heartbeats, so it would need a second mechanism |
| Count the time since the last contact with a quorum | After a partition the server would serve revoked keys throughout its catch-up |
| Ask a quorum before every look-up | 31 calls where one suffices for an entry that exists |
| Leave plain HTTP and gRPC stale, and document `GetLatestHead` | A 404 for a certified record is a wrong answer under default settings |
| Refuse an unknown key as retryable until a later call | `curl` with a wrong key would never show 401 at its first attempt, and the server would need a table of unknown keys |

Calls that wait share one read, and one read runs at a time. Unknown keys start at most one a second, and registered keys one per 20 ms.

## Followers and audits

- A stream cannot tell an idle ledger from an outage (K350). `Client::watch_outages` makes a linearizable read after 10 s without a higher head.
  Ending the stream instead would break every program that waits through an outage.
- An audit that could not check everything exits with 7 (U5). With 1, a script could not tell a validator that is down from one that lies.
- An auditor's key has no records, so `get --request-id` searches all members for it (K352). It does not for a client key: another member's
  record with that id would look like the caller's own payment.

## Cost

Medians of 15 calls, with four validators of a development build on one busy machine. Across continents the round trip to a quorum dominates.

| Read | Default | With `allow_stale` |
|---|---|---|
| HTTP, an absent position | 8.9 ms | 4.0 ms |
| HTTP, an empty timeline | 5.3 ms | 2.8 ms |
| `get`, an absent position | 72 ms | 15 ms |
| `timeline`, empty | 17 ms | 20 ms |

- Without a quorum, reads stop after 50 to 60 s. `bug-k14` rejected a lease for that reason. `read_lease_s = 0` and `--from` remain.
- A validator that cannot reach the API of a quorum stops serving reads, although it votes. Its challenges needed that access already.
- Each server makes one linearizable read per 10 s, off the API thread, and keeps a connection to each validator's API.
- A revoked key can still read the entries before its revocation, for one lease.
- `key-succession` stays, because it stops a suspended auditor's replica at once, and not after a lease.

## Check

No older reproduction needed an adaptation for these rules, among those that were run because they read while validators are down. They include
`audit_follow_accepts_shorter_ledger`, `replica_lags_and_serves_revoked_key`, `linearizable_read_misses_set_change` and `stale_after_power_loss`.
