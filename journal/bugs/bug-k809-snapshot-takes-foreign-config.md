# K809: `restore` took another member's configuration from a snapshot

**Found by** a model-made test.

**Symptom.** With the package's key directory, a restore from another member's snapshot silently took that member's `config.toml`.

**Cause.** The snapshot's `validator.key` is an absolute link, which on the restoring host names that host's own key.

**Fix.** `restore` follows no link among the files of its source. With a linked key, the snapshot is the member's own only if its ledger has the
storage secret of the given key. A linked `config.toml` or `genesis.json` counts as missing.

**Test.** `restore_follows_no_link_of_a_snapshot_to_its_owner`.

**Cost.** Such a snapshot from before a key rotation gives the default configuration, with a notice.

**Rejected.** Treating the owner as unknown prints a notice, but still installs the other member's listen addresses.

**A second trigger.** A model-made test ran `backup` on such a snapshot, which stored the host's own key as the owner. With a linked key, `backup` now stores
an empty `owner-public-key` unless the ledger has that key's secret, and `restore` then takes the defaults. The same test covers it.
A backup with a linked key of a ledger that 0.3.0 or earlier last opened gives the defaults too, with a notice.
