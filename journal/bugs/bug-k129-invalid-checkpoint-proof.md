# K129: `checkpoint prove` printed invalid proofs

**Found by** the model-made client test.

**Symptom.** With a lagging replica, inclusion and consistency proofs did not verify, with exit status 0.

**Cause.** After a linearizable read, the Rust SDK still accepted a found entry under a lower head. `Prefix` then took a
sibling that was partial under that head for a complete subtree.

**Fix.** Found entries obey the minimum height, like absences and like Python's. `Prefix` keeps the size of its head, and
builds no proof beyond it. `checkpoint` reads with failover also with `--validator`.

**Test.** `test_a_lagging_replica_does_not_change_a_checkpoint_proof` fails on bf8be8d.

**Cost.** After a linearizable read, a look-up at a lagging server waits for it or fails over.
