# K15: handshakes have no rate limit, and storage has no quota (open)

**Found by** the model-made comparison of the threat model with the promises.

**Handshakes.** A caller proves its key only after the TLS handshake, so a limit can tell callers apart only by address. A total limit would let
an attacker lock members out. A limit per address would stop one machine and not many, and needs a setting for members behind one proxy. It is not built; a firewall
can do the same. `test_the_handshakes_of_a_caller_without_a_key_are_limited` is expected to fail.

**Storage.** A key's records are valid and permanent. A quota would have to be a rule of the ledger, which members govern, because a limit at admission
does not bind a faulty validator. That is a new feature. Its member can revoke the key, and validators resume once their disks have space.
It has no test, because no limit is defined that a test could exceed.
