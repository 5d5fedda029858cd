//! Online backups, and restores that cannot cause a double vote (D3).
//!
//! A backup is a ledger of its own, with the genesis and the configuration. It holds neither the
//! key nor the vote log: an old vote log looks valid, and would let its validator vote twice. A
//! restore takes only its certified blocks, so its indexes need no secret key.

use std::fs;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use kiravale_ledger::{
    CertificateGap, DirectoryKind, Disk, FileSystem, Ledger, LedgerOptions, LedgerScanner,
    SEGMENT_DIRECTORY, ScanError, StorageKey, load_committee, read_durable_length, store_committee,
};
use kiravale_types::key_file::read_key_file;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{Committee, Genesis, Header, PublicKey, Role, SecretKey};

use crate::storage::data_directory::{
    OwnKeys, check_layout_version, check_owner, create_data_directory, write_layout_version,
};
use crate::storage::directory_lock::is_directory_locked;
use crate::storage::key_replacement::{load_key_succession, store_key_succession};
use crate::storage::state_replacement::{check_restore_complete, replace_state};
use crate::storage::volumes::{
    create_private_directory, deny_access_to_others, is_unused_directory,
};
use crate::{DataDirectory, DirectoryLock, NodeConfig};

/// It differs from a data directory's, so that no validator runs on a backup.
const VERSION_FILE: &str = "backup-version";
/// Exists from before a backup's ledger is created until a run has copied and verified all of it.
const INCOMPLETE_FILE: &str = "backup-incomplete";
/// Exists from the end of a successful run until the next run begins. Meanwhile no write can tear a sector.
const FINISHED_FILE: &str = "backup-finished";
/// Holds the public key of the validator whose configuration the backup has.
const OWNER_FILE: &str = "owner-public-key";
const REPLICA_PORT: u16 = 7200;

/// The result of a restore.
#[derive(Debug)]
pub struct RestoreReport {
    /// The last restored block.
    pub header: Header,
    /// The number of later, certified entries that a snapshot lacks because they were not synced.
    pub omitted_entry_count: u64,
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
    /// As [`Self::Defaults`], for an auditor's key: a replica that listens on loopback.
    ReplicaDefaults,
}

/// Creates or extends the backup at `backup_path`, verifies all of it, and returns its last header.
/// The validator of `data_path` may run. The copy and the verification each have a progress
/// handler, which gets the offsets of the block stream that remain.
pub fn create_backup<Handler: FnMut(Range<u64>)>(
    data_path: &Path,
    backup_path: &Path,
    create_progress_handler: impl Fn() -> Handler,
) -> Result<Header> {
    let genesis = read_genesis(data_path)?;
    let source_ledger = data_path.join(DataDirectory::LEDGER_DIRECTORY);
    check_ledger_complete(&source_ledger)?;
    let version_path = backup_path.join(VERSION_FILE);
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
    parse_text_file(&version_path, check_layout_version)?;
    let _lock = DirectoryLock::acquire(backup_path)?;
    let (disk, marker_path) = (Disk::default(), backup_path.join(INCOMPLETE_FILE));
    let remove_marker = |path: &Path| {
        (disk.remove_file(path).and_then(|()| disk.sync_directory(backup_path)))
            .with_context(|| format!("cannot remove {path:?}"))
    };
    let finished_path = backup_path.join(FINISHED_FILE);
    remove_marker(&finished_path)?;
    // A failed extension leaves all that the last complete run has copied, so it needs no marker.
    if !has_ledger_files(&backup_path.join(DataDirectory::LEDGER_DIRECTORY))? {
        (disk.replace_file(&marker_path, &[]))
            .with_context(|| format!("cannot write {marker_path:?}"))?;
    }
    // Opening the ledger refuses the backup of another one, before any file is replaced.
    let ledger = open_ledger(backup_path, &genesis, StorageKey::PUBLIC)?;
    for name in [DataDirectory::GENESIS_FILE, DataDirectory::CONFIG_FILE] {
        let copy_file = || {
            Disk::default().replace_file(&backup_path.join(name), &fs::read(data_path.join(name))?)
        };
        copy_file().with_context(|| format!("cannot copy {name} to {backup_path:?}"))?;
    }
    // The user who makes the backup may have no access to the key.
    if let Some(owner) = find_owner(data_path) {
        Disk::default()
            .replace_file(&backup_path.join(OWNER_FILE), format!("{owner}\n").as_bytes())
            .with_context(|| format!("cannot write {OWNER_FILE} in {backup_path:?}"))?;
    }
    let succession = load_key_succession(data_path);
    if succession != Default::default() {
        store_key_succession(backup_path, &succession)
            .with_context(|| format!("cannot copy the key succession to {backup_path:?}"))?;
    }
    drop(ledger);
    let handle_progress = create_progress_handler();
    let (header, ()) =
        copy_ledger(&source_ledger, backup_path, &genesis, StorageKey::PUBLIC, |ledger| {
            ledger.copy_blocks(&source_ledger, handle_progress)
        })?;
    // A restore that began meanwhile may have moved the blocks before they were listed.
    check_restore_complete(data_path)?;
    let verify_backup = || {
        verify_ledger(backup_path, &genesis, &header, create_progress_handler()).with_context(
            || format!("{backup_path:?} does not verify; keep it, and make a new backup in an empty directory"),
        )
    };
    let gaps = verify_backup()?;
    remove_marker(&marker_path)?;
    if !gaps.is_empty() {
        tracing::warn!(
            gap_count = gaps.len(),
            "the backup has lost certificates; copying them again"
        );
        open_ledger(backup_path, &genesis, StorageKey::PUBLIC)?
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
    (disk.replace_file(&finished_path, &[]))
        .with_context(|| format!("cannot write {finished_path:?}"))?;
    Ok(header)
}

/// Fails if `ledger_path` holds no ledger, the output of an unfinished backup or restore, or a finished
/// backup that no longer states its length.
pub fn check_ledger_complete(ledger_path: &Path) -> Result<()> {
    // The two differ if `ledger_path` is a symbolic link, or ends in `.`.
    for parent in ledger_path.parent().into_iter().chain([ledger_path.join("..").as_path()]) {
        check_restore_complete(parent)?;
        let marker_path = parent.join(INCOMPLETE_FILE);
        ensure!(
            !marker_path.try_exists()?,
            "the backup in {parent:?} is incomplete; repeat `kiravale backup` or, if its source is \
             lost, remove {marker_path:?} to use the entries that were copied"
        );
        let finished_path = parent.join(FINISHED_FILE);
        ensure!(
            !finished_path.try_exists()? || read_durable_length(ledger_path)?.is_some(),
            "the backup in {parent:?} has no valid durable-length, so it may lack its last entries; repeat \
             `kiravale backup` or, if its source is lost, remove {finished_path:?} to skip this check"
        );
    }
    ensure!(
        has_ledger_files(ledger_path)?,
        "{ledger_path:?} holds no ledger; if a restore or backup into it has failed, repeat that"
    );
    Ok(())
}

/// Returns whether `ledger_path` is the ledger of a finished backup, in which no write can be torn.
pub fn is_finished_backup(ledger_path: &Path) -> std::io::Result<bool> {
    ledger_path.with_file_name(FINISHED_FILE).try_exists()
}

/// Even an empty ledger has metadata files. A failed first restore leaves none of those names.
fn has_ledger_files(ledger_path: &Path) -> Result<bool> {
    match fs::read_dir(ledger_path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(false),
        Err(error) => Err(error).with_context(|| format!("cannot read {ledger_path:?}")),
        Ok(entries) => Ok(entries.flatten().any(|entry| {
            DirectoryKind::Ledger.has_file_name(&entry.file_name().to_string_lossy())
                && entry.path().is_file()
        })),
    }
}

/// Reads the whole ledger in `parent` as a restore does, and checks that it ends at `header`.
/// Returns where it has lost certificates.
fn verify_ledger(
    parent: &Path,
    genesis: &Genesis,
    header: &Header,
    mut handle_progress: impl FnMut(Range<u64>),
) -> Result<Vec<CertificateGap>> {
    let path = parent.join(DataDirectory::LEDGER_DIRECTORY);
    let mut scanner = LedgerScanner::open(&path, Arc::new(Committee::new(genesis)))?;
    let mut entry_count = 0;
    while let Some(block) = scanner.read_block(&mut handle_progress) {
        entry_count = block?.get_header().entry_count;
    }
    let expected_count = header.entry_count;
    ensure!(
        entry_count == expected_count,
        "it has {entry_count} entries, expected {expected_count}"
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
    key: Option<&SecretKey>,
    genesis_path: Option<&Path>,
    handle_progress: impl FnMut(Range<u64>),
) -> Result<RestoreReport> {
    let source_ledger = find_source_ledger(backup_path)?;
    let stored_paths = [backup_path, data_path].map(|path| path.join(DataDirectory::GENESIS_FILE));
    let stored_path = stored_paths.iter().map(PathBuf::as_path).find(|path| path.exists());
    let genesis_path = (genesis_path.or(stored_path)).with_context(|| {
        format!("{backup_path:?} has no genesis file, so --genesis is required")
    })?;
    let genesis = parse_text_file(genesis_path, Genesis::from_json)?;
    // Opening the source refuses another ledger, before anything is changed.
    let committee = load_committee(&source_ledger, Arc::new(Committee::new(&genesis)));
    LedgerScanner::open(&source_ledger, committee.clone())
        .with_context(|| format!("cannot read {source_ledger:?}"))?;
    // The sets beside the genesis file may show that `key` has replaced the key of the backup.
    let committee = load_committee(genesis_path.parent().unwrap_or(Path::new("")), committee);
    let own_ledger = data_path.join(DataDirectory::LEDGER_DIRECTORY).canonicalize();
    ensure!(
        own_ledger.ok() != Some(source_ledger.canonicalize()?),
        "{backup_path:?} is the ledger to replace"
    );
    let mut config_source = match (data_path.join(DataDirectory::VERSION_FILE).try_exists()?, key) {
        (false, None) => bail!("{data_path:?} is not a data directory, so --key is required"),
        (false, Some(key)) => {
            let (config, source) = select_config(backup_path, &committee, key.get_public_key())?;
            // Any other user can write only where the owner has allowed it.
            if rustix::process::geteuid().is_root() {
                check_owner(data_path, data_path)?;
            }
            create_data_directory(data_path, &genesis, key, &config, false)?;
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
    let is_finished = is_finished_backup(&source_ledger)?;
    let ((header, (omitted_entry_count, role)), replaced_paths) =
        replace_state(data_path, |staging_path| {
            let ledger_path = staging_path.join(DataDirectory::LEDGER_DIRECTORY);
            store_committee(&Disk::default(), &ledger_path, committee.clone())?;
            copy_ledger(&source_ledger, staging_path, &genesis, storage_key, |ledger| {
                let omitted_count = match is_finished {
                    true => (ledger.copy_intact_blocks(&source_ledger, handle_progress))
                        .map(|()| 0)
                        .map_err(add_tail_copy_advice)?,
                    false => ledger.copy_snapshot_blocks(&source_ledger, handle_progress)?,
                };
                let registry = &ledger.get_chain_state().registry;
                Ok((omitted_count, registry.get_role(&own_key.get_public_key())))
            })
        })?;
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
    let has_initial_config = select_config(backup_path, &committee, own_key.get_public_key())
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
    Ok(RestoreReport {
        header,
        omitted_entry_count,
        replaced_paths,
        config_source,
        is_role_unknown,
    })
}

fn add_tail_copy_advice(mut error: ScanError) -> ScanError {
    if let ScanError::Corrupt(corruption) = &mut error {
        corruption.reason += &format!(
            ". If only the last sector of a file is damaged, remove {FINISHED_FILE} to take it from tail-copy"
        );
    }
    error
}

/// Returns the public key of the validator of a data directory, of its snapshot or of its backup.
fn find_owner(path: &Path) -> Option<PublicKey> {
    let key = read_key_file(&path.join(DataDirectory::KEY_FILE)).map(|key| key.get_public_key());
    key.ok().or_else(|| parse_text_file(&path.join(OWNER_FILE), |text| text.trim().parse()).ok())
}

/// A configuration describes one member's host, so that of another member is not taken.
fn select_config(
    backup_path: &Path,
    committee: &Committee,
    key: PublicKey,
) -> Result<(NodeConfig, ConfigSource)> {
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
    let source = match (config_path.try_exists()?, find_owner(backup_path).map(is_own)) {
        (true, Some(true)) => ConfigSource::OwnBackup,
        (true, None) => ConfigSource::UnknownBackup,
        _ => return Ok(defaults),
    };
    let config = parse_text_file(&config_path, NodeConfig::from_toml)?;
    let has_other_role = if config.is_replica { find_member(key).is_some() } else { is_auditor };
    Ok(if has_other_role { defaults } else { (config, source) })
}

/// A replica has no registered address, so only its operator can expose it.
fn build_replica_config() -> NodeConfig {
    let api_listen_address = Some((Ipv4Addr::LOCALHOST, REPLICA_PORT).into());
    NodeConfig { is_replica: true, api_listen_address, ..NodeConfig::default() }
}

fn find_source_ledger(path: &Path) -> Result<PathBuf> {
    let candidates = [path.join(DataDirectory::LEDGER_DIRECTORY), path.to_owned()];
    let ledger_path = candidates.into_iter().find(|path| path.join(SEGMENT_DIRECTORY).is_dir());
    let ledger_path =
        ledger_path.with_context(|| format!("{path:?} is not a backup: it holds no ledger"))?;
    check_ledger_complete(&ledger_path)?;
    ensure!(
        !is_directory_locked(path)?,
        "{path:?} is not a backup at rest: another process uses it"
    );
    for version_path in [VERSION_FILE, DataDirectory::VERSION_FILE].map(|name| path.join(name)) {
        if version_path.try_exists()? {
            parse_text_file(&version_path, check_layout_version)?;
        }
    }
    Ok(ledger_path)
}

fn read_genesis(path: &Path) -> Result<Genesis> {
    let version_path = path.join(DataDirectory::VERSION_FILE);
    ensure!(version_path.try_exists()?, "{path:?} is not a data directory: it has no version file");
    parse_text_file(&version_path, check_layout_version)?;
    Ok(parse_text_file(&path.join(DataDirectory::GENESIS_FILE), Genesis::from_json)?)
}

/// Returns the last header of the copy, and the result of `copy_blocks`.
fn copy_ledger<Output>(
    source_ledger: &Path,
    destination: &Path,
    genesis: &Genesis,
    destination_key: StorageKey,
    copy_blocks: impl FnOnce(&mut Ledger) -> Result<Output, ScanError>,
) -> Result<(Header, Output)> {
    let destination_ledger = destination.join(DataDirectory::LEDGER_DIRECTORY);
    let committee = load_committee(source_ledger, Arc::new(Committee::new(genesis)));
    store_committee(&Disk::default(), &destination_ledger, committee)?;
    let mut ledger = open_ledger(destination, genesis, destination_key)?;
    let result = copy_blocks(&mut ledger);
    let header = ledger.get_chain_state().header;
    let output = result.with_context(|| {
        format!("cannot copy {source_ledger:?} beyond its first {} entries", header.entry_count)
    })?;
    Ok((header, output))
}

fn open_ledger(parent: &Path, genesis: &Genesis, key: StorageKey) -> Result<Ledger> {
    let path = parent.join(DataDirectory::LEDGER_DIRECTORY);
    Ledger::open(
        &path,
        Arc::new(Committee::new(genesis)),
        // Only an interrupted copy leaves unsynced bytes here.
        LedgerOptions {
            key,
            keeps_unsynced_bytes: false,
            keeps_lost_length: true,
            ..Default::default()
        },
    )
    .with_context(|| format!("cannot open the ledger in {path:?}"))
}
