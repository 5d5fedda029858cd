//! Online backups, and restores that cannot cause a double vote (D3).
//!
//! A backup is a ledger of its own, with the genesis and the configuration. It holds neither the
//! key nor the vote log: an old vote log looks valid, and would let its validator vote twice. A
//! restore takes only its certified blocks. Its indexes serve only the next extension.

use std::fs;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use kiravale_ledger::{
    CertificateGap, DISCARDED_DIRECTORY, Disk, FileSystem, INDEX_DIRECTORY, Ledger, LedgerOptions,
    PinnedDirectory, SEGMENT_DIRECTORY, StorageKey, TornWrites, is_irregular_file,
    is_ledger_of_key, load_committee, read_from_device,
};
use kiravale_types::key_file::read_key_file;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{Committee, Digest, Genesis, Header, PublicKey, Role, SecretKey};

use super::stored_ledger::{BACKUP_VERSION_FILE, FINISHED_FILE, INCOMPLETE_FILE, StoredLedger};
use super::upgrade::activate_staged_binary;
use crate::storage::data_directory::{
    OwnKeys, check_layout_version, check_owner, create_data_directory, write_layout_version,
};
use crate::storage::directory_lock::is_directory_locked;
use crate::storage::key_check::{OWNER_FILE, read_owner};
use crate::storage::key_directory::bind_key_directory;
use crate::storage::key_replacement::{load_key_succession, store_key_succession};
use crate::storage::state_replacement::{check_restore_complete, replace_state};
use crate::storage::storage_secret::{SecretFile, WrappingKeys};
use crate::storage::volumes::{
    check_operator_files, create_private_directory, deny_access_to_others, is_unused_directory,
    parse_regular_file,
};
use crate::{DataDirectory, DirectoryLock, KeyPlacement, NodeConfig};

/// Holds [`hash_file_metadata`] as of the end of the last complete run.
const VERIFIED_FILE: &str = "backup-verified";
const REPLICA_PORT: u16 = 7200;

/// The options of a backup.
#[derive(Debug, Default, Clone, Copy)]
pub struct BackupOptions {
    /// See [`StoredLedger::open`].
    pub accepts_prefix: bool,
    /// Whether to verify the blocks of earlier runs too, although no file time shows a change.
    pub verifies_all: bool,
}

/// The result of a backup.
#[derive(Debug)]
pub struct BackupReport {
    /// The last block of the backup.
    pub header: Header,
    /// Why the source may lack certified entries.
    pub warnings: Vec<String>,
}

/// The result of a restore.
#[derive(Debug)]
pub struct RestoreReport {
    /// The last restored block.
    pub header: Header,
    /// Why the backup may lack certified entries.
    pub warnings: Vec<String>,
    /// Where the earlier ledger and vote log now are. They do not leave their volumes.
    pub replaced_paths: Vec<PathBuf>,
    /// The configuration of a new data directory, or `None` for an existing one.
    pub config_source: Option<ConfigSource>,
    /// Whether the given key has a validator's configuration, but no role in the restored ledger.
    pub is_role_unknown: bool,
}

/// Where the configuration of a restored data directory is from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ConfigSource {
    /// A backup of the same member.
    OwnBackup,
    /// A backup that does not name its validator.
    UnknownBackup,
    /// The defaults, because the backup has no configuration or that of another validator.
    Defaults,
    /// The defaults, because the configuration of the backup does not parse.
    InvalidBackupConfig,
    /// As [`Self::Defaults`], for an auditor's key: a replica that listens on loopback.
    ReplicaDefaults,
}

/// Creates or extends the backup at `backup_path`, and verifies what has changed.
/// The validator of `data_path` may run. The copy and the verification each have a progress
/// handler, which gets the offsets of the block stream that remain.
pub fn create_backup<Handler: FnMut(Range<u64>)>(
    data_path: &Path,
    backup_path: &Path,
    BackupOptions { accepts_prefix, verifies_all }: BackupOptions,
    create_progress_handler: impl Fn() -> Handler,
) -> Result<BackupReport> {
    let genesis = read_genesis(data_path)?;
    let source_ledger = data_path.join(DataDirectory::LEDGER_DIRECTORY);
    let first_set = Arc::new(Committee::new(&genesis));
    let source = StoredLedger::open(&source_ledger, first_set.clone(), accepts_prefix)?;
    source.check_stated_end()?;
    let version_path = backup_path.join(BACKUP_VERSION_FILE);
    // A full volume or a crash during the first run leaves the file empty.
    if version_path.metadata().is_ok_and(|metadata| metadata.len() == 0) {
        let _lock = DirectoryLock::acquire_without_writing(backup_path)?;
        fs::remove_file(&version_path)?;
    }
    if !version_path.try_exists()? {
        create_private_directory(backup_path)
            .with_context(|| format!("cannot create {backup_path:?}"))?;
        ensure!(is_unused_directory(backup_path)?, "{backup_path:?} is neither empty nor a backup");
        let _lock = DirectoryLock::acquire_without_writing(backup_path)?;
        deny_access_to_others(backup_path)?;
        write_layout_version(&version_path)?;
    }
    parse_regular_file(&version_path, check_layout_version)?;
    let disk = bind_backup_directory(backup_path)?;
    let _lock = DirectoryLock::acquire(backup_path)?;
    let ledger_path = backup_path.join(DataDirectory::LEDGER_DIRECTORY);
    let verified_path = backup_path.join(VERIFIED_FILE);
    let is_unchanged =
        read_from_device(&verified_path, 0..64)? == hash_file_metadata(&ledger_path)?.0[..];
    let is_usable = StoredLedger::open(&ledger_path, first_set, false)
        .is_ok_and(|backup| backup.check_end(&TornWrites::default()).is_ok());
    // Opening the ledger refuses the backup of another one, before any file is replaced.
    let options = LedgerOptions {
        key: derive_backup_key(data_path, &genesis),
        disk: disk.clone(),
        is_complete_copy: is_usable,
        ..Default::default()
    };
    let mut ledger = open_ledger(backup_path, &genesis, options)?;
    let verified_bytes =
        if is_unchanged && !verifies_all { ledger.get_reader().get_byte_count() } else { 0 };
    // A failed extension leaves the backup usable.
    if is_usable {
        ledger.get_syncer().confirm_height(ledger.get_chain_state().header.height);
        ledger.get_syncer().sync().with_context(|| format!("cannot sync {ledger_path:?}"))?;
    }
    for path in [INCOMPLETE_FILE, FINISHED_FILE].map(|name| backup_path.join(name)) {
        disk.remove_file(&path).with_context(|| format!("cannot remove {path:?}"))?;
    }
    copy_text_file(&disk, data_path, backup_path, DataDirectory::GENESIS_FILE, Genesis::from_json)?;
    copy_text_file(
        &disk,
        data_path,
        backup_path,
        DataDirectory::CONFIG_FILE,
        NodeConfig::from_toml,
    )?;
    if let Some(owner) = find_source_owner(data_path) {
        let content = owner.map_or(String::new(), |owner| format!("{owner}\n"));
        disk.replace_file(&backup_path.join(OWNER_FILE), content.as_bytes())
            .with_context(|| format!("cannot write {OWNER_FILE} in {backup_path:?}"))?;
    }
    let succession = load_key_succession(data_path);
    if succession != Default::default() {
        store_key_succession(backup_path, &succession)
            .with_context(|| format!("cannot copy the key succession to {backup_path:?}"))?;
    }
    let report = copy_ledger(&source, &source_ledger, &mut ledger, create_progress_handler())?;
    let header = report.header;
    // A restore that began meanwhile may have moved the blocks before they were listed.
    check_restore_complete(data_path)?;
    let verify_backup = || {
        verify_ledger(&ledger, verified_bytes, create_progress_handler()).with_context(
            || format!("{backup_path:?} does not verify; keep it, and make a new backup in an empty directory"),
        )
    };
    let gaps = verify_backup()?;
    // Otherwise the readers of a new backup must accept a prefix too.
    if source.is_usable() {
        ledger.get_syncer().confirm_height(header.height);
    }
    if !gaps.is_empty() {
        tracing::warn!(
            gap_count = gaps.len(),
            "the backup has lost certificates; copying them again"
        );
        ledger
            .copy_certificates(&source_ledger, &gaps)
            .with_context(|| format!("cannot copy the certificates of {source_ledger:?}"))?;
        if let Some(CertificateGap { positions: Range { start, end }, .. }) =
            verify_backup()?.first()
        {
            bail!(
                "{backup_path:?} restores all {} entries, but has lost certificates between positions {start} and {end} \
                 that {data_path:?} cannot replace. Once that passes `kiravale audit verify`, repeat the \
                 backup, in an empty directory if this error remains",
                header.entry_count
            );
        }
    }
    ledger
        .close_copy(!report.warnings.is_empty())
        .with_context(|| format!("cannot close {ledger_path:?}"))?;
    (disk.replace_file(&verified_path, &hash_file_metadata(&ledger_path)?.0))
        .with_context(|| format!("cannot write {verified_path:?}"))?;
    Ok(report)
}

/// Returns a disk that follows no symbolic link below `backup_path`, and fails if a directory of the
/// ledger is one. Whoever can write to the backup's volume could otherwise redirect its writes.
fn bind_backup_directory(backup_path: &Path) -> Result<Disk> {
    let disk = Disk::default();
    disk.bind_directories(vec![PinnedDirectory::open_without_links(backup_path)?.into()]);
    for name in [SEGMENT_DIRECTORY, INDEX_DIRECTORY, DISCARDED_DIRECTORY] {
        let path = backup_path.join(DataDirectory::LEDGER_DIRECTORY).join(name);
        match disk.pin_directories(&[&path]) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
            result => _ = result.with_context(|| format!("cannot open {path:?}"))?,
        }
    }
    Ok(disk)
}

/// Returns the key of a backup's checkpoint and indexes, which whoever can write to its volume must
/// not know. Without access to the validator's key it is random, so that each run rebuilds them.
fn derive_backup_key(data_path: &Path, genesis: &Genesis) -> StorageKey {
    match read_key_file(&data_path.join(DataDirectory::KEY_FILE)) {
        Ok(key) => StorageKey::new(&key, &genesis.compute_ledger_id())
            .derive_key("kiravale/backup/v1", &()),
        Err(_) => StorageKey::generate(),
    }
}

/// Copies the file `name`. The target of a symbolic link may be a key, so `parse` must accept that.
fn copy_text_file<T, E: Into<anyhow::Error>>(
    disk: &Disk,
    data_path: &Path,
    backup_path: &Path,
    name: &str,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Result<()> {
    let copy_file = || {
        let path = data_path.join(name);
        let text = match path.is_symlink() {
            true => parse_regular_file(&path.canonicalize()?, |text| {
                parse(text).map(|_| text.to_owned())
            })?,
            false => parse_regular_file(&path, |text| anyhow::Ok(text.to_owned()))?,
        };
        anyhow::Ok(disk.replace_file(&backup_path.join(name), text.as_bytes())?)
    };
    copy_file().with_context(|| format!("cannot copy {name} to {backup_path:?}"))
}

/// Hashes the name, the length and the change time of each file that a restore reads.
fn hash_file_metadata(ledger_path: &Path) -> Result<Digest> {
    let mut files = Vec::new();
    for directory in [ledger_path, &ledger_path.join(SEGMENT_DIRECTORY)] {
        let context = || format!("cannot list {directory:?}");
        for name in Disk::default().list_files(directory).with_context(context)? {
            let metadata = directory.join(&name).symlink_metadata().with_context(context)?;
            if !metadata.is_dir() {
                files.push((name, metadata.len(), metadata.ctime(), metadata.ctime_nsec()));
            }
        }
    }
    files.sort();
    Ok(Digest::hash_value("kiravale/backup-metadata/v1", &files))
}

/// Reads `ledger` from `start_offset` to its head, and returns where it has lost certificates.
fn verify_ledger(
    ledger: &Ledger,
    start_offset: u64,
    mut handle_progress: impl FnMut(Range<u64>),
) -> Result<Vec<CertificateGap>> {
    let mut scanner = ledger.scan_stored_blocks(start_offset)?;
    while scanner.read_block(&mut handle_progress).transpose()?.is_some() {}
    let (byte_count, expected_count) =
        (scanner.get_byte_count(), ledger.get_reader().get_byte_count());
    ensure!(
        byte_count == expected_count,
        "it has {byte_count} certified bytes, expected {expected_count}"
    );
    Ok(scanner.get_certificate_gaps().to_vec())
}

/// Restores a backup to the stopped validator of `data_path` or, with `key`, to a new data
/// directory. The validator then has no vote log, so it must rejoin before it votes (D4).
///
/// `backup_path` may also be a snapshot of a data directory or of its ledger. The latter has no
/// genesis file, so a new data directory needs `genesis_path`.
///
/// The existing ledger and vote log stay in place until their verified replacement is durable.
pub fn restore_backup(
    backup_path: &Path,
    data_path: &Path,
    placement: Option<KeyPlacement>,
    genesis_path: Option<&Path>,
    accepts_prefix: bool,
    handle_progress: impl FnMut(Range<u64>),
) -> Result<RestoreReport> {
    let key = placement.map(|placement| placement.key);
    let source_ledger = find_source_ledger(backup_path)?;
    let [backup_genesis, own_genesis] =
        [backup_path, data_path].map(|path| path.join(DataDirectory::GENESIS_FILE));
    let stored_path = (has_regular_file(&backup_genesis)?.then_some(backup_genesis.as_path()))
        .or(own_genesis.exists().then_some(&own_genesis));
    let genesis_path = (genesis_path.or(stored_path)).with_context(|| {
        format!("{backup_path:?} has no genesis file, so --genesis is required")
    })?;
    let genesis = parse_text_file(genesis_path, Genesis::from_json)?;
    // Opening the source refuses another ledger, before anything is changed.
    let source =
        StoredLedger::open(&source_ledger, Arc::new(Committee::new(&genesis)), accepts_prefix)?;
    source.check_stated_end()?;
    let committee = source.source.get_committee().clone();
    // The sets beside the genesis file may show that `key` has replaced the key of the backup.
    let committee = load_committee(genesis_path.parent().unwrap_or(Path::new("")), committee);
    let own_ledger = data_path.join(DataDirectory::LEDGER_DIRECTORY).canonicalize();
    ensure!(
        own_ledger.ok() != Some(source_ledger.canonicalize()?),
        "{backup_path:?} is the ledger to replace"
    );
    let mut config_source =
        match (data_path.join(DataDirectory::VERSION_FILE).try_exists()?, placement) {
            (false, None) => bail!("{data_path:?} is not a data directory, so --key is required"),
            (false, Some(placement @ KeyPlacement { key, .. })) => {
                let (config, source) = select_config(backup_path, &committee, key)?;
                // Any other user can write only where the owner has allowed it.
                if rustix::process::geteuid().is_root() {
                    check_owner(data_path, data_path)?;
                }
                create_data_directory(data_path, &genesis, placement, &config, || Ok(()))?;
                Some(source)
            }
            (true, _) => None,
        };
    let directory = DataDirectory::open_as_owner(data_path)?;
    let (found, expected) = (genesis.compute_ledger_id(), directory.genesis.compute_ledger_id());
    ensure!(found == expected, "{backup_path:?} holds ledger {found}, expected {expected}");
    // Without its later sets, the node may find no peer.
    let committee =
        std::cmp::max_by_key(committee, directory.load_committee(), |it| it.get_number());
    let OwnKeys { secret: own_key, storage: storage_key } =
        directory.load_keys(&directory.load_committee())?;
    ensure!(
        key.is_none_or(|key| key.get_public_key() == own_key.get_public_key()),
        "{data_path:?} has another key than --key"
    );
    let ((BackupReport { header, warnings }, role), replaced_paths) =
        replace_state(data_path, |staging_path| {
            let options = LedgerOptions { key: storage_key, ..Default::default() };
            let mut ledger = open_ledger(staging_path, &genesis, options)?;
            ledger.adopt_committee(committee.clone())?;
            let report = copy_ledger(&source, &source_ledger, &mut ledger, handle_progress)?;
            let role = ledger.get_chain_state().registry.get_role(&own_key.get_public_key());
            if source.is_usable() {
                ledger.get_syncer().confirm_height(report.header.height);
            }
            ledger.close_copy(true)?;
            Ok((report, role))
        })?;
    activate_staged_binary(data_path)?;
    // An editor of the data volume can replace its genesis file, so that one binds nothing.
    if genesis_path != own_genesis {
        bind_key_directory(&data_path.join(DataDirectory::KEY_FILE), &expected);
    }
    // That of another member, or from before the last rotation, does not authenticate this key.
    let (succession, public_key) = (load_key_succession(backup_path), own_key.get_public_key());
    if succession.ends_with_key(public_key)
        && !load_key_succession(data_path).ends_with_key(public_key)
    {
        store_key_succession(data_path, &succession)
            .with_context(|| format!("cannot copy the key succession to {data_path:?}"))?;
    }
    // Only the restored blocks show the role of an auditor that governance has added.
    // An interrupted restore may have created the directory.
    let has_initial_config = select_config(backup_path, &committee, &own_key)
        .is_ok_and(|(config, _)| config == directory.config)
        || directory.config == NodeConfig::default();
    if role == Some(Role::Auditor) && has_initial_config && !directory.config.is_replica {
        let config_path = data_path.join(DataDirectory::CONFIG_FILE);
        (Disk::default().replace_file(&config_path, build_replica_config().to_toml().as_bytes()))
            .with_context(|| format!("cannot write {config_path:?}"))?;
        config_source = Some(ConfigSource::ReplicaDefaults);
    }
    let is_validator = committee.find_validator(&own_key.get_public_key()).is_some();
    let is_role_unknown =
        key.is_some() && role.is_none() && !is_validator && !directory.config.is_replica;
    Ok(RestoreReport { header, warnings, replaced_paths, config_source, is_role_unknown })
}

/// Returns the public key of the validator of a data directory, of its snapshot or of its backup.
fn find_owner(path: &Path) -> Option<PublicKey> {
    let key = read_key_file(&path.join(DataDirectory::KEY_FILE)).map(|key| key.get_public_key());
    key.ok().or_else(|| read_owner(path))
}

/// Returns what the backup of `data_path` states about its validator, or `None` to keep that. The inner
/// `None` means that the key link of a snapshot leads to another validator's key.
fn find_source_owner(data_path: &Path) -> Option<Option<PublicKey>> {
    let key_path = data_path.join(DataDirectory::KEY_FILE);
    // The user who makes the backup may have no access to the key.
    let Ok(key) = read_key_file(&key_path) else { return read_owner(data_path).map(Some) };
    let is_owner = !is_irregular_file(&key_path)
        || (DataDirectory::read_unlocked(data_path).and_then(|it| it.read_storage_keys()))
            .is_ok_and(|secrets| has_ledger_of_secrets(data_path, &secrets));
    Some(is_owner.then(|| key.get_public_key()))
}

/// Returns whether the storage secret of the ledger in the snapshot `path` belongs to `key`.
fn is_snapshot_of_key(path: &Path, committee: &Committee, key: &SecretKey) -> bool {
    let keys = WrappingKeys { current: key, retired: None };
    let secrets = SecretFile::new(path).read_secrets(committee, keys).unwrap_or_default();
    has_ledger_of_secrets(path, &secrets)
}

fn has_ledger_of_secrets(path: &Path, secrets: &[StorageKey]) -> bool {
    let ledger_path = path.join(DataDirectory::LEDGER_DIRECTORY);
    secrets.iter().any(|secret| is_ledger_of_key(&ledger_path, secret).unwrap_or(false))
}

/// A configuration describes one member's host, so that of another member is not taken.
fn select_config(
    backup_path: &Path,
    committee: &Committee,
    secret_key: &SecretKey,
) -> Result<(NodeConfig, ConfigSource)> {
    let key = secret_key.get_public_key();
    let find_member = |key| {
        let mut members = committee.iter_sets().flat_map(Committee::get_validators);
        members.find(|member| member.validator.public_key == key).map(|member| &member.name)
    };
    let is_own =
        |owner| owner == key || find_member(owner).is_some_and(|it| find_member(key) == Some(it));
    let config_path = backup_path.join(DataDirectory::CONFIG_FILE);
    let is_auditor = matches!(committee.get_genesis_registry().get_role(&key), Some(Role::Auditor));
    let defaults = match is_auditor {
        true => (build_replica_config(), ConfigSource::ReplicaDefaults),
        false => (NodeConfig::default(), ConfigSource::Defaults),
    };
    // The key link of a snapshot leads to the key of this host, whoever has made the snapshot.
    let is_own_backup = match is_irregular_file(&backup_path.join(DataDirectory::KEY_FILE)) {
        true => Some(is_snapshot_of_key(backup_path, committee, secret_key)),
        false => (find_owner(backup_path).map(is_own))
            .or(has_regular_file(&backup_path.join(OWNER_FILE))?.then_some(false)),
    };
    let source = match (has_regular_file(&config_path)?, is_own_backup) {
        (true, Some(true)) => ConfigSource::OwnBackup,
        (true, None) => ConfigSource::UnknownBackup,
        _ => return Ok(defaults),
    };
    // A running validator has not read its later edits, so a backup may hold an invalid file.
    let parse_config = |text: &str| anyhow::Ok(NodeConfig::from_toml(text).ok());
    let Some(config) = parse_regular_file(&config_path, parse_config)? else {
        let source = if is_auditor { defaults.1 } else { ConfigSource::InvalidBackupConfig };
        return Ok((defaults.0, source));
    };
    let has_other_role = if config.is_replica { find_member(key).is_some() } else { is_auditor };
    Ok(if has_other_role { defaults } else { (config, source) })
}

/// A replica has no registered address, so only its operator can expose it.
fn build_replica_config() -> NodeConfig {
    let api_listen_address = Some((Ipv4Addr::LOCALHOST, REPLICA_PORT).into());
    NodeConfig { is_replica: true, api_listen_address, ..NodeConfig::default() }
}

/// A symbolic link in a backup or a snapshot leads to a file of this host, so it counts as missing.
fn has_regular_file(path: &Path) -> Result<bool> {
    Ok(!is_irregular_file(path) && path.try_exists()?)
}

fn find_source_ledger(path: &Path) -> Result<PathBuf> {
    check_operator_files(path)?;
    let candidates = [path.join(DataDirectory::LEDGER_DIRECTORY), path.to_owned()];
    let ledger_path = candidates.into_iter().find(|path| path.join(SEGMENT_DIRECTORY).is_dir());
    let ledger_path =
        ledger_path.with_context(|| format!("{path:?} is not a backup: it holds no ledger"))?;
    ensure!(
        !is_directory_locked(path)?,
        "{path:?} is not a backup at rest: another process uses it"
    );
    let [backup_version_path, version_path] =
        [BACKUP_VERSION_FILE, DataDirectory::VERSION_FILE].map(|name| path.join(name));
    if backup_version_path.try_exists()? {
        parse_regular_file(&backup_version_path, check_layout_version)?;
    }
    if has_regular_file(&version_path)? {
        parse_regular_file(&version_path, check_layout_version)?;
    }
    Ok(ledger_path)
}

fn read_genesis(path: &Path) -> Result<Genesis> {
    check_operator_files(path)?;
    let version_path = path.join(DataDirectory::VERSION_FILE);
    ensure!(version_path.try_exists()?, "{path:?} is not a data directory: it has no version file");
    parse_text_file(&version_path, check_layout_version)?;
    Ok(parse_text_file(&path.join(DataDirectory::GENESIS_FILE), Genesis::from_json)?)
}

fn copy_ledger(
    source: &StoredLedger,
    source_path: &Path,
    ledger: &mut Ledger,
    handle_progress: impl FnMut(Range<u64>),
) -> Result<BackupReport> {
    let result = ledger.copy_blocks(&source.source, handle_progress);
    let header = ledger.get_chain_state().header;
    let torn_writes = result.with_context(|| {
        format!("cannot copy {source_path:?} beyond its first {} entries", header.entry_count)
    })?;
    Ok(BackupReport { header, warnings: source.check_end(&torn_writes)? })
}

fn open_ledger(parent: &Path, genesis: &Genesis, options: LedgerOptions) -> Result<Ledger> {
    let path = parent.join(DataDirectory::LEDGER_DIRECTORY);
    Ledger::open(
        &path,
        Arc::new(Committee::new(genesis)),
        LedgerOptions { is_copy: true, ..options },
    )
    .with_context(|| format!("cannot open the ledger in {path:?}"))
}
