# K230: `restore` refused an auditor's key

**Found by** the model-made operations test. `restore --key` with a genesis auditor's key refused a member's backup.

**Cause.** Another member's configuration is replaced by the defaults, and those are a validator's. An auditor that governance had added
got a follower that serves no read.

**Fix.** An auditor's key, by the genesis file or the restored registry, gets a replica's defaults. A backup that names no owner
lends its configuration only if the role fits.

**Test.** `restore_with_an_auditors_key_creates_a_replica`.

**Cost.** Such a replica listens on loopback until its operator sets an address. `restore` says so.

**Second case.** The model-made core test interrupted such a restore. The repeated one found a data directory, and kept the validator's
defaults. It now replaces any configuration that is still the initial one. A backup from before the auditor's addition cannot show the
role, so `restore` names the settings. `repeated_restore_with_an_added_auditors_key_creates_a_replica` covers both.
Both tests fail with the two checks of the auditor's role removed.
