//! Restores that cannot cause a double vote (D3). A restore takes only the certified blocks of a backup.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use kiravale_ledger::{
    Disk, Ledger, LedgerOptions, SEGMENT_DIRECTORY, is_irregular_file, load_committee,
};
use kiravale_types::key_file::read_key_file;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{Committee, Genesis, Header, PublicKey, Role, SecretKey};

use super::backup::{BackupReport, copy_ledger, has_ledger_of_secrets, open_ledger};
use super::stored_ledger::{BACKUP_VERSION_FILE, StoredLedger};
use super::upgrade::activate_staged_binary;
use crate::storage::data_directory::{
    OwnKeys, check_layout_version, check_owner, create_data_directory,
};
use crate::storage::directory_lock::is_directory_locked;
use crate::storage::key_check::{OWNER_FILE, read_owner};
use crate::storage::key_directory::bind_key_directory;
use crate::storage::key_replacement::{load_key_succession, store_key_succession};
use crate::storage::state_replacement::replace_state;
use crate::storage::storage_secret::{SecretFile, WrappingKeys};
use crate::storage::volumes::{check_operator_files, parse_regular_file};
use crate::{DataDirectory, KeyPlacement, NodeConfig};

const REPLICA_PORT: u16 = 7200;

/// The destination and the options of a restore.
#[derive(Clone, Copy)]
pub struct RestoreOptions<'a> {
    /// The data directory of a stopped validator or, with `placement`, a new one.
    pub data_path: &'a Path,
    /// The validator's key, and where a new data directory keeps it.
    pub placement: Option<KeyPlacement<'a>>,
    /// A genesis file to use instead of the backup's.
    pub genesis_path: Option<&'a Path>,
    /// See [`StoredLedger::open`].
    pub accepts_prefix: bool,
}

/// What a restore takes from a backup, besides its blocks.
pub(super) struct RestoreSource<'a> {
    /// Names it in messages.
    pub name: String,
    /// The directory with its configuration, its owner and its key succession.
    pub files_path: &'a Path,
    /// The file of `genesis`.
    pub genesis_path: &'a Path,
    pub genesis: Genesis,
    /// The newest set that it knows.
    pub committee: Arc<Committee>,
    /// See [`StoredLedger::is_usable`].
    pub is_usable: bool,
    /// Whether its copy can continue the ledger of an interrupted restore.
    pub is_resumable: bool,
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

/// Restores a backup. The validator then has no vote log, so it must rejoin before it votes (D4).
///
/// `backup_path` may also be a snapshot of a data directory or of its ledger. The latter has no
/// genesis file, so a new data directory needs `genesis_path`.
///
/// The existing ledger and vote log stay in place until their verified replacement is durable.
pub fn restore_backup(
    backup_path: &Path,
    options: RestoreOptions,
    handle_progress: impl FnMut(Range<u64>),
) -> Result<RestoreReport> {
    let RestoreOptions { data_path, genesis_path, accepts_prefix, .. } = options;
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
    let own_ledger = data_path.join(DataDirectory::LEDGER_DIRECTORY).canonicalize();
    ensure!(
        own_ledger.ok() != Some(source_ledger.canonicalize()?),
        "{backup_path:?} is the ledger to replace"
    );
    let description = RestoreSource {
        name: format!("{backup_path:?}"),
        files_path: backup_path,
        genesis_path,
        genesis,
        committee: source.source.get_committee().clone(),
        is_usable: source.is_usable(),
        is_resumable: false,
    };
    restore_from_source(description, options, |ledger| {
        copy_ledger(&source, &source_ledger, ledger, handle_progress)
    })
}

/// `copy_blocks` durably appends the verified blocks of the source to a ledger, which is empty unless
/// `is_resumable`.
pub(super) fn restore_from_source(
    RestoreSource { name, files_path, genesis_path, genesis, committee, is_usable, is_resumable }: RestoreSource,
    RestoreOptions { data_path, placement, .. }: RestoreOptions,
    copy_blocks: impl FnOnce(&mut Ledger) -> Result<BackupReport>,
) -> Result<RestoreReport> {
    let key = placement.map(|placement| placement.key);
    // The sets beside the genesis file may show that `key` has replaced the key of the backup.
    let committee = load_committee(genesis_path.parent().unwrap_or(Path::new("")), committee);
    let mut config_source =
        match (data_path.join(DataDirectory::VERSION_FILE).try_exists()?, placement) {
            (false, None) => bail!("{data_path:?} is not a data directory, so --key is required"),
            (false, Some(placement @ KeyPlacement { key, .. })) => {
                let (config, source) = select_config(files_path, &committee, key)?;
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
    ensure!(found == expected, "{name} holds ledger {found}, expected {expected}");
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
        replace_state(data_path, is_resumable.then_some(&name), |staging_path| {
            let options = LedgerOptions { key: storage_key, ..Default::default() };
            let mut ledger = open_ledger(staging_path, &genesis, options)?;
            ledger.adopt_committee(committee.clone())?;
            let report = copy_blocks(&mut ledger)?;
            let role = ledger.get_chain_state().registry.get_role(&own_key.get_public_key());
            if is_usable {
                ledger.get_syncer().confirm_height(report.header.height);
            }
            ledger.close_copy(true)?;
            Ok((report, role))
        })?;
    activate_staged_binary(data_path)?;
    // An editor of the data volume can replace its genesis file, so that one binds nothing.
    if genesis_path != data_path.join(DataDirectory::GENESIS_FILE) {
        bind_key_directory(&data_path.join(DataDirectory::KEY_FILE), &expected);
    }
    // That of another member, or from before the last rotation, does not authenticate this key.
    let (succession, public_key) = (load_key_succession(files_path), own_key.get_public_key());
    if succession.ends_with_key(public_key)
        && !load_key_succession(data_path).ends_with_key(public_key)
    {
        store_key_succession(data_path, &succession)
            .with_context(|| format!("cannot copy the key succession to {data_path:?}"))?;
    }
    // Only the restored blocks show the role of an auditor that governance has added.
    // An interrupted restore may have created the directory.
    let has_initial_config = select_config(files_path, &committee, &own_key)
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

/// Returns whether the storage secret of the ledger in the snapshot `path` belongs to `key`.
fn is_snapshot_of_key(path: &Path, committee: &Committee, key: &SecretKey) -> bool {
    let keys = WrappingKeys { current: key, retired: None };
    let secrets = SecretFile::new(path).read_secrets(committee, keys).unwrap_or_default();
    has_ledger_of_secrets(path, &secrets)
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
