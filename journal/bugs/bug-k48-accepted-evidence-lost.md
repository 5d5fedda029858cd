# K48: accepted evidence was lost at a set change

**Found by** the model-made governance test. Evidence that was submitted around the seal was accepted and never committed.

**Cause.** Uncommitted evidence was only in memory, and the API answered before the core had even seen it. A restart of
the validators lost it in the same way.

**Fix.** The core logs evidence, from clients, peers and its own observation alike, in a record that outlasts set changes.
It judges logged evidence again once it has caught up. The API reports new evidence only when that record is synced, or
the ledger flags the accused. A retired instance tells the caller to retry.

**Tests.** The two in `scripted/evidence/durability.rs`, and `evidence_is_accepted_only_once_it_is_durable`.

**Cost.** A new vote-log record. A submission waits for one fsync, and at a replica for the commit.
