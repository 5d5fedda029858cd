# K230: `restore` refused an auditor's key

**Found by** the model-made operations test. `restore --key` with a genesis auditor's key refused a member's backup.

**Cause.** Another member's configuration is replaced by the defaults, and those are a validator's. An auditor that governance had added
got a follower that serves no read.

**Fix.** An auditor's key, by the genesis file or the restored registry, gets a replica's defaults. A backup that names no owner
lends its configuration only if the role fits.

**Test.** `restore_with_an_auditors_key_creates_a_replica`.

**Cost.** Such a replica listens on loopback until its operator sets an address. `restore` says so.
