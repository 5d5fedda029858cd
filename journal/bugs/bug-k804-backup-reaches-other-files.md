# K804: an edited backup made `backup` copy and overwrite the validator's key

**Found by** a model-made test.

**Symptom.** The manifest of a backup named `../../data-0/validator.key` as the file of a tail. The next `backup` copied the key to
`discarded/`, overwrote it, and exited with 0.

**Cause.** A backup's MACs have the public key, so anybody can write its manifest, and the stored path was joined unchecked. The same trust had more forms:

- `ledger/` or a subdirectory of a backup could be a link, which redirected every write.
- `backup` copied whatever `config.toml` linked to, also the key.
- A link in place of `backup-version` put the key into the error message.
- A forged checkpoint made `backup` panic, or write at any offset of `certificates`.
- A start followed a link that `restore-moving` named, and blocked on a FIFO in place of a setting or a key.

**Fix.** The decoder of a tail accepts only `certificates`, a segment or a table, whatever its MAC. The backup's `Disk` opens each directory
from its parent's descriptor with `O_NOFOLLOW` ([L4](bug-l4-write-goes-to-substitute-directory.md)). The small files of a backup must be regular.
A linked `config.toml` or `genesis.json` of the source is copied only if it parses.

The checkpoint and the indexes of a backup now have a key that derives from `validator.key`, or a random one if that is unreadable. Its manifest is
only a hint, for the writer as for every reader.

**Tests.** `untrusted_paths.rs`, the sweeps `edited_small_files.rs` and `edited_fields.rs`, and `link_that_appears_below_a_directory_without_links_is_not_followed` for a link that appears after the check.

The sweeps also edit each setting of `config.toml`, every certificate record, the padding of run pages and, in `edited_earlier_formats.rs`, each field of `head`, `durable-length` and `tail-copy`.
The access time of a file outside the directory shows a read. Those additions found no bug. A start follows a link in place of `config.toml`, `genesis.json`, `version` or a key, as operators may use one.

**Cost.** A backup whose directories are symbolic links is refused. Mount points work. An extension first reads the whole backup to rebuild its
indexes, without the limit of `--max-mb-s`: once after the upgrade, a key rotation or a change of the source, and each time without access to the key.

**Rejected.** Keeping the public key and validating the checkpoint: every index within the registry would need a check, now and in each release.
A test for `..` misses absolute paths and links. `DirectoryKind::has_file_name` accepts `blocks./../x.damaged`.

**Limit.** Reads still go by path, because the checks must see what a restart would. A link that appears during a run can thus expose only a file
that has the name of a ledger file.

**A regression of the fix.** `restore` refused a linked `ledger/` or `ledger/segments`, and a file in place of `ledger/index`, which 0.4.0 restored. A model-made test found it.
A restore only reads and verifies certified blocks, so now only `backup` refuses those
(`backup_refuses_a_linked_directory_and_restore_only_reads_it`, `restore_ignores_a_file_that_replaces_the_index_directory`).
