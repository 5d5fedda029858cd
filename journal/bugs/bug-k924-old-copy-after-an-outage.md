# K924: a copy for a retired encryption key is recorded after an outage (open)

**Found by.** A model-made test of [K901](bug-l27b-k901-replaced-key-still-used.md)'s fix. A sender's link dropped packets for 13 s while a recipient replaced its key, or was removed.

**Cause.** `withhold_outdated_jobs` only removes the job. Its bytes stay in the socket, and the kernel retransmits them. A loss of the quorum during the command's wait seems to have the same effect.

**Fix.** None was tried yet. `TCP_USER_TIMEOUT` or a reset would end this trigger, but a proxy or a lane can hold a copy too, which only a block rule or a short expiry excludes.

**Test.** None yet: it needs a network namespace, and the outage must end just before a retransmission.
