# K259: a suspended auditor's replica that had missed key rotations kept serving

**Found by** the model-made client test. The replica was paused during its suspension and three rotations. It stayed ready, and served a revoked key.

**Cause.** Its polls failed at the pinned TLS keys, and so met no refusal (K221). With its refused token it cannot learn the new keys.

**Fix.** After such a poll it asks the address for the set without a pin. Our first fix counted every refusal of that call, so whoever answered at
f + 1 addresses could stop the replica's reads. Now a validator signs its new key with the old one at each rotation, and sends those signatures with the
refusal. It counts only if they lead from the known key to the key of the handshake. That gives nobody more power than the known key had.

Serving the set changes to a refused auditor was rejected: each holds a head and an entry from after the revocation.

**Tests.** `test_a_replica_that_missed_key_rotations_detects_its_suspension` fails without the first fix, and
`test_refusals_of_servers_without_validator_keys_do_not_stop_a_replica` without the second.

**Cost.** The file `key-succession`. A validator that rotated under 0.2.0, or lost its old key or that file, cannot prove its refusal to such a replica.
A replica that can authenticate at most f validators is cut off (K14).
