//! The files of one validator.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use kiravale_ledger::{
    Disk, FileSystem, StorageKey, load_committee, replace_erasure_key, replace_manifest_key,
    store_committee,
};
use kiravale_types::key_file::{read_key_file, write_key_file};
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{
    Committee, Genesis, Role, SecretKey, ValidatorDescriptor, ValidatorIndex, ValidatorSetHistory,
};
use parking_lot::Mutex;

use crate::NodeConfig;
use crate::storage::directory_guard::{DirectoryGuard, compute_mount_id};
use crate::storage::directory_lock::{DirectoryLock, is_directory_locked};
use crate::storage::key_check::{OWNER_FILE, check_retired_key, is_rotation_proven};
use crate::storage::key_directory::bind_key_directory;
use crate::storage::key_replacement::{move_next_key, record_rotation};
use crate::storage::log_recovery::{
    UPGRADE_FILE, create_log, replace_empty_log_key, replace_log_key,
};
use crate::storage::run_counter::find_used_counter;
use crate::storage::state_replacement::complete_replacement;
use crate::storage::storage_secret::{KeyReplacer, SecretFile, WrappingKeys};
use crate::storage::volumes::{
    check_operator_files, create_private_directory, deny_access_to_others, is_unused_directory,
};

pub(crate) const LAYOUT_VERSION: &str = "1";
/// The name of the version file until the directory is complete. No validator has run beside it.
const INCOMPLETE_FILE: &str = "init-incomplete";
pub(crate) const UNMOVED_KEY_ADVICE: &str = "validator.key holds a retired key and was not \
    replaced, so the validator uses next-validator.key; provide that key as validator.key before \
    the next rotation";

/// A data directory that this process has read and locked. Dropping it releases the lock.
#[derive(Debug)]
pub struct DataDirectory {
    pub(crate) path: PathBuf,
    pub(crate) config: NodeConfig,
    pub(crate) genesis: Genesis,
    /// The content of the version file, which an operator may have typed.
    pub(crate) version_text: String,
    pub(crate) guard: Arc<DirectoryGuard>,
    pub(crate) secret_file: Arc<SecretFile>,
    lock: Option<DirectoryLock>,
    /// The last next key that was loaded. If it was not moved, a second rotation overwrites its file.
    rotated_key: Mutex<Option<SecretKey>>,
}

/// A validator's private key, and the secret of its files.
pub(crate) struct OwnKeys {
    pub secret: SecretKey,
    pub storage: StorageKey,
}

#[cfg(test)]
impl OwnKeys {
    pub fn new(secret: SecretKey, committee: &Committee) -> Self {
        Self { storage: StorageKey::new(&secret, committee.get_ledger_id()), secret }
    }
}

/// The key of a new data directory, and where it is stored.
#[derive(Clone, Copy)]
pub struct KeyPlacement<'a> {
    /// The private key.
    pub key: &'a SecretKey,
    /// The directory to which the data directory's key file links, or `None` for a regular file.
    pub key_directory: Option<&'a Path>,
}

impl<'a> From<&'a SecretKey> for KeyPlacement<'a> {
    fn from(key: &'a SecretKey) -> Self {
        Self { key, key_directory: None }
    }
}

impl KeyPlacement<'_> {
    /// The key directory may hold the key already, because it outlives a lost data directory.
    fn store_key(self, data_path: &Path) -> Result<()> {
        let path = data_path.join(DataDirectory::KEY_FILE);
        let Some(directory) = self.key_directory else {
            return Ok(write_key_file(&path, self.key)?);
        };
        let target_path = std::path::absolute(directory)?.join(DataDirectory::KEY_FILE);
        let write_target = || {
            create_private_directory(directory)?;
            if !target_path.try_exists()? {
                let temporary_path = target_path.with_added_extension("tmp");
                Disk::default().remove_file(&temporary_path)?;
                write_key_file(&temporary_path, self.key)?;
                fs::rename(temporary_path, &target_path)?;
            }
            Disk::default().sync_foreign_file(&target_path)
        };
        write_target().with_context(|| format!("cannot write {target_path:?}"))?;
        ensure!(
            read_key_file(&target_path)?.get_public_key() == self.key.get_public_key(),
            "{target_path:?} holds another key; move it away, or pass another --key-directory"
        );
        // The key directory may be the data directory itself.
        if !path.try_exists()? {
            std::os::unix::fs::symlink(target_path, path)?;
        }
        Ok(())
    }
}

/// Creates the data directory of the validator that has `key`. `path` must be absent or empty.
///
/// If the key has run before, the first start finds that out and rejoins (D3, D4). If the
/// key is not in the genesis file, the validator follows the ledger until governance adds it.
pub fn init_data_directory<'a>(
    path: &Path,
    genesis: &Genesis,
    key: impl Into<KeyPlacement<'a>>,
    config: &NodeConfig,
) -> Result<()> {
    genesis.validate()?;
    init_data_directory_in_set(path, genesis, Committee::new(genesis).into(), key.into(), config)
        .map(drop)
}

/// Like [`init_data_directory`], and stores the changes that have led to the validator set `committee`.
///
/// If the key directory shows a vote in this ledger, it creates no vote log, and returns the path of the
/// run counter.
pub fn init_data_directory_in_set(
    path: &Path,
    genesis: &Genesis,
    committee: Arc<Committee>,
    key: KeyPlacement,
    config: &NodeConfig,
) -> Result<Option<PathBuf>> {
    let mut counter_path = None;
    create_data_directory(path, genesis, key, config, || {
        counter_path = find_used_counter(path, committee.get_ledger_id())?;
        if counter_path.is_none() {
            create_log(path, key.key, committee.get_ledger_id())?;
        }
        match committee.get_number() {
            0 => Ok(()),
            _ => store_committee(
                &Disk::default(),
                &path.join(DataDirectory::LEDGER_DIRECTORY),
                committee,
            ),
        }
    })?;
    Ok(counter_path)
}

/// `create_state` runs before the directory is complete. Without a vote log the validator must rejoin
/// before it votes (D4).
pub(crate) fn create_data_directory(
    path: &Path,
    genesis: &Genesis,
    placement @ KeyPlacement { key, .. }: KeyPlacement,
    config: &NodeConfig,
    create_state: impl FnOnce() -> io::Result<()>,
) -> Result<()> {
    genesis.validate()?;
    let (committee, public_key) = (Committee::new(genesis), key.get_public_key());
    find_own_index(&committee, key)?;
    match (committee.get_genesis_registry().get_role(&public_key), config.is_replica) {
        (None, _) | (Some(Role::Validator(_)), false) | (Some(Role::Auditor), true) => {}
        (_, true) => {
            bail!("public key {public_key} is not an auditor's key, which a replica needs")
        }
        (_, false) => bail!("public key {public_key} is registered, and not as a validator's key"),
    }
    let create_files = || -> Result<()> {
        create_private_directory(path)?;
        let _lock = DirectoryLock::acquire_without_writing(path)?;
        let marker_path = path.join(INCOMPLETE_FILE);
        if marker_path.try_exists()? && !path.join(DataDirectory::VERSION_FILE).try_exists()? {
            remove_incomplete_files(path, key)?;
        }
        ensure!(is_unused_directory(path)?, "it is not empty");
        deny_access_to_others(path)?;
        write_layout_version(&marker_path)?;
        File::open(path)?.sync_all()?;
        placement.store_key(path)?;
        bind_key_directory(&path.join(DataDirectory::KEY_FILE), committee.get_ledger_id());
        write_new_file(&path.join(DataDirectory::GENESIS_FILE), &genesis.to_json())?;
        write_new_file(&path.join(DataDirectory::CONFIG_FILE), &config.to_toml())?;
        write_new_file(&path.join(OWNER_FILE), &format!("{public_key}\n"))?;
        create_state()?;
        // The version file is last, so a directory that has it is complete.
        File::open(path)?.sync_all()?;
        fs::rename(marker_path, path.join(DataDirectory::VERSION_FILE))?;
        Ok(File::open(path)?.sync_all()?)
    };
    create_files().with_context(|| format!("cannot initialize data directory {}", path.display()))
}

/// Removes what an interrupted [`create_data_directory`] has written.
fn remove_incomplete_files(path: &Path, key: &SecretKey) -> Result<()> {
    let stored_key = read_key_file(&path.join(DataDirectory::KEY_FILE)).ok();
    ensure!(
        stored_key.is_none_or(|it| it.get_public_key() == key.get_public_key()),
        "it holds another key"
    );
    let (disk, log_path) = (Disk::default(), path.join(DataDirectory::VOTE_LOG_DIRECTORY));
    let log_files = disk.list_files(&log_path)?.into_iter().map(|name| log_path.join(name));
    let names = [
        DataDirectory::KEY_FILE,
        DataDirectory::GENESIS_FILE,
        DataDirectory::CONFIG_FILE,
        OWNER_FILE,
        &format!("{}/{}", DataDirectory::LEDGER_DIRECTORY, ValidatorSetHistory::FILE_NAME),
        &format!("{}/validator-sets.tmp", DataDirectory::LEDGER_DIRECTORY),
        UPGRADE_FILE,
        &format!("{UPGRADE_FILE}.tmp"),
        INCOMPLETE_FILE,
    ];
    let mut paths = log_files.filter(|it| it.is_file()).chain(names.map(|name| path.join(name)));
    Ok(paths.try_for_each(|path| disk.remove_file(&path))?)
}

impl DataDirectory {
    /// The name of the file that holds the [`NodeConfig`].
    pub const CONFIG_FILE: &str = "config.toml";
    /// The name of the genesis file.
    pub const GENESIS_FILE: &str = "genesis.json";
    /// The name of the private key file.
    pub const KEY_FILE: &str = "validator.key";
    /// The name of the private key file that replaces [`Self::KEY_FILE`] at a rotation.
    pub const NEXT_KEY_FILE: &str = "next-validator.key";
    /// The name of the file that holds the version of the directory's layout.
    pub const VERSION_FILE: &str = "version";
    /// The name of the directory that holds the ledger.
    pub const LEDGER_DIRECTORY: &str = "ledger";
    /// The name of the directory that holds the trade index.
    pub const TRADE_INDEX_DIRECTORY: &str = "trade-index";
    /// The name of the directory that holds the vote log.
    pub const VOTE_LOG_DIRECTORY: &str = "vote-log";
    /// The name of the directory that holds hard links to a vote log which a mount may hide.
    pub const LOG_LINK_DIRECTORY: &str = "vote-log-links";

    /// Locks the directory at `path` and reads its configuration, genesis and key. It completes an
    /// interrupted restore.
    pub fn open(path: &Path) -> Result<Self> {
        let directory = Self::read_unlocked(path)?;
        let lock = DirectoryLock::acquire(path)?;
        complete_replacement(path)?;
        Ok(Self { lock: Some(lock), ..directory })
    }

    /// Like [`Self::open`], for a tool that creates files which the validator must be able to write.
    pub(crate) fn open_as_owner(path: &Path) -> Result<Self> {
        check_owner(path, &path.join(Self::VERSION_FILE))?;
        Self::open(path)
    }

    /// Returns the genesis of the directory at `path`, if its configuration and key are valid too.
    pub fn read_genesis(path: &Path) -> Result<Genesis> {
        Ok(Self::read_unlocked(path)?.genesis)
    }

    /// Reads the directory for a caller that changes nothing in it.
    pub(crate) fn read_unlocked(path: &Path) -> Result<Self> {
        let version_path = path.join(Self::VERSION_FILE);
        ensure!(
            fs::exists(&version_path)?,
            "{} is not a data directory: it has no `{}` file; create one with `kiravale init`",
            path.display(),
            Self::VERSION_FILE
        );
        check_operator_files(path)?;
        let version_text = parse_text_file(&version_path, |text| {
            check_layout_version(text).map(|()| text.to_owned())
        })?;
        let config = parse_text_file(&path.join(Self::CONFIG_FILE), NodeConfig::from_toml)?;
        let genesis = parse_text_file(&path.join(Self::GENESIS_FILE), Genesis::from_json)?;
        read_key_file(&path.join(Self::KEY_FILE))?;
        Ok(Self {
            path: path.to_owned(),
            config,
            genesis,
            version_text,
            guard: DirectoryGuard::new(path).into(),
            secret_file: SecretFile::new(path).into(),
            lock: None,
            rotated_key: Mutex::default(),
        })
    }

    /// Returns whether a process, normally the validator, holds the lock.
    pub(crate) fn is_locked(&self) -> io::Result<bool> {
        is_directory_locked(&self.path)
    }

    /// Returns a value that is equal for all paths to this directory, and differs for a copy or on
    /// another machine.
    pub(crate) fn compute_id(&self) -> io::Result<u64> {
        compute_mount_id(&self.path)
    }

    /// Extends the lock to the subdirectories that were created or replaced since it was taken.
    pub(crate) fn lock_subdirectories(&self) -> Result<()> {
        self.lock.iter().try_for_each(DirectoryLock::lock_subdirectories)
    }

    /// Returns the newest validator set that the directory records.
    pub fn load_committee(&self) -> Arc<Committee> {
        load_committee(&self.path.join(Self::LEDGER_DIRECTORY), self.load_log_committee())
    }

    /// Returns the set in which the vote log was last opened, or a later one without its key. It survives
    /// the loss of the ledger.
    pub(crate) fn load_log_committee(&self) -> Arc<Committee> {
        let first_set = Arc::new(Committee::new(&self.genesis));
        load_committee(&self.path.join(Self::VOTE_LOG_DIRECTORY), first_set)
    }

    /// Reads the validator's key. If `committee` has its next key, that first replaces it.
    /// Neither the vote log nor the ledger may be open.
    pub(crate) fn load_keys(&self, committee: &Committee) -> Result<OwnKeys> {
        self.load_keys_with(committee, &mut |key, next_key| {
            self.replace_file_keys(committee, key, next_key)
        })
    }

    /// The [`KeyReplacer`] of a closed vote log and ledger. Opening the ledger then rebuilds its indexes.
    pub(crate) fn replace_file_keys(
        &self,
        committee: &Committee,
        key: &StorageKey,
        next_key: &StorageKey,
    ) -> Result<bool> {
        let is_final_log =
            replace_log_key(&self.path, committee, key, next_key, &self.guard.vote_tracker)?;
        // The checks report and repair the records that keep the replaced secret.
        let ledger_path = self.path.join(Self::LEDGER_DIRECTORY);
        if let Err(error) = replace_manifest_key(&ledger_path, committee, key, next_key) {
            tracing::warn!(%error, "cannot authenticate the manifest with the new secret");
        }
        if let Err(error) = replace_erasure_key(&ledger_path, committee, key, next_key) {
            tracing::warn!(%error, "cannot authenticate the erased certificates with the new secret");
        }
        Ok(self.config.is_replica || is_final_log)
    }

    /// Like [`Self::load_keys`]. At a rotation it calls `replace_key` before the old key is deleted.
    pub(crate) fn load_keys_with(
        &self,
        committee: &Committee,
        replace_key: &mut KeyReplacer,
    ) -> Result<OwnKeys> {
        let key = read_key_file(&self.path.join(Self::KEY_FILE))?;
        let Some(next_key) = self.find_rotated_key(committee, &key) else {
            let keys = WrappingKeys { current: &key, retired: None };
            return Ok(OwnKeys {
                storage: self.secret_file.load_secret(committee, keys, replace_key)?,
                secret: key,
            });
        };
        let log_set = self.load_log_committee();
        let newest_set = std::cmp::max_by_key(committee, &log_set, |set| set.get_number());
        check_retired_key(&self.path, newest_set, &key, next_key.get_public_key())?;
        // The storage secret is about to depend on the next key. `move_next_key` reports a lasting failure.
        _ = Disk::default().sync_foreign_file(&self.path.join(Self::NEXT_KEY_FILE));
        let keys = WrappingKeys { current: &next_key, retired: Some(&key) };
        // An editor can provide a key that no set has had, so its secret is neither trusted nor kept,
        // unless the next key has stored that. Release 0.4.0 did so, and then voted with it.
        let is_approved = self.rotated_key.lock().is_some()
            || newest_set.find_member(&key.get_public_key()).is_some();
        let stored_secrets = match is_approved {
            true => Vec::new(),
            false => self.secret_file.unwrap_secrets(committee, &next_key)?,
        };
        let (new_key, previous_key) = (next_key.get_public_key(), self.rotated_key.lock().clone());
        let previous_key = previous_key.filter(|it| self.find_rotated_key(committee, it).is_some());
        let old_key = previous_key.as_ref().unwrap_or(&key);
        let storage =
            self.secret_file.load_secret(committee, keys, &mut |secret, next_secret| {
                let is_complete = if is_approved || stored_secrets.contains(secret) {
                    replace_key(secret, next_secret)?
                } else {
                    let convert_log = || replace_empty_log_key(&self.path, secret, next_secret);
                    self.guard.log_lock.run_before_votes(convert_log).transpose()?;
                    replace_key(next_secret, next_secret).map(|_| true)?
                };
                // The next key is about to wrap the secret file, and the stored sets may be lost.
                record_rotation(&self.path, committee.get_ledger_id(), old_key, new_key);
                Ok(is_complete)
            })?;
        *self.rotated_key.lock() = Some(next_key.clone());
        // A mount point cannot be renamed or replaced. Each start then finds the next key again.
        if let Err(error) = move_next_key(&self.path, newest_set, old_key, new_key) {
            tracing::warn!(%error, "{UNMOVED_KEY_ADVICE}");
        }
        File::open(&self.path)?.sync_all()?;
        self.record_owner(&Disk::default(), &next_key);
        Ok(OwnKeys { secret: next_key, storage })
    }

    /// Records the key of `validator.key` as the owner, if it is `key`. A failure only weakens a check.
    pub(crate) fn record_owner(&self, disk: &Disk, key: &SecretKey) {
        let public_key = key.get_public_key();
        let key_path = self.path.join(Self::KEY_FILE);
        if !read_key_file(&key_path).is_ok_and(|it| it.get_public_key() == public_key) {
            return;
        }
        if let Err(error) =
            self.guard.hint_files.store_file(disk, OWNER_FILE, format!("{public_key}\n"))
        {
            tracing::warn!(%error, "cannot write {OWNER_FILE}");
        }
    }

    /// Returns the storage secret, and then that of an incomplete replacement. It changes no file.
    pub(crate) fn read_storage_keys(&self) -> Result<Vec<StorageKey>> {
        let (committee, key) =
            (self.load_committee(), read_key_file(&self.path.join(Self::KEY_FILE))?);
        let next_key = self.find_rotated_key(&committee, &key);
        let keys = match &next_key {
            Some(next_key) => WrappingKeys { current: next_key, retired: Some(&key) },
            None => WrappingKeys { current: &key, retired: None },
        };
        self.secret_file.read_secrets(&committee, keys)
    }

    /// Returns the next key if it has replaced `key`. The vote log knows later sets than `committee` if
    /// the ledger is lost or old.
    pub(crate) fn find_rotated_key(
        &self,
        committee: &Committee,
        key: &SecretKey,
    ) -> Option<SecretKey> {
        let next_key = read_next_key(&self.path).unwrap_or_else(|error| {
            tracing::warn!(error = format!("{error:#}"), "ignoring the next validator key");
            None
        })?;
        let log_set = self.load_log_committee();
        let newest_set = std::cmp::max_by_key(committee, &log_set, |set| set.get_number());
        is_rotation_proven(&self.path, newest_set, key.get_public_key(), next_key.get_public_key())
            .then_some(next_key)
    }
}

/// Fails if `owned_path`, which shows the owner of the data directory `path`, is another user's.
pub(crate) fn check_owner(path: &Path, owned_path: &Path) -> Result<()> {
    if let Ok(owner_id) = owned_path.metadata().map(|metadata| metadata.uid()) {
        ensure!(
            owner_id == rustix::process::geteuid().as_raw(),
            "{path:?} belongs to user {owner_id}; run this command with `sudo -u '#{owner_id}'`"
        );
    }
    Ok(())
}

pub(crate) fn write_layout_version(path: &Path) -> io::Result<()> {
    write_new_file(path, &format!("{LAYOUT_VERSION}\n"))
}

pub(crate) fn check_layout_version(text: &str) -> Result<()> {
    let version = text.trim_start_matches('\u{feff}').trim();
    ensure!(
        version == LAYOUT_VERSION,
        "unsupported layout version {:?}, expected {LAYOUT_VERSION}",
        // The file may be a link to a key.
        format!("{version:.16}")
    );
    Ok(())
}

/// Reads the key that replaces the validator's key at a rotation, if the operator has generated one.
pub(crate) fn read_next_key(data_directory: &Path) -> Result<Option<SecretKey>> {
    let path = data_directory.join(DataDirectory::NEXT_KEY_FILE);
    Ok(fs::exists(&path)?.then(|| read_key_file(&path)).transpose()?)
}

/// Returns the index of the validator of `committee` that has `key`, if there is one.
pub(crate) fn find_own_index(
    committee: &Committee,
    key: &SecretKey,
) -> Result<Option<ValidatorIndex>> {
    let Some(index) = committee.find_validator(&key.get_public_key()) else { return Ok(None) };
    let member = &committee.get_validators()[index.as_usize()];
    ensure!(
        member.validator.vrf_key == key.get_vrf_public_key(),
        "vrf_key of member {:?} is not derived from its validator's key",
        member.name
    );
    Ok(Some(index))
}

/// Returns the addresses of `key` in the newest set that has it, be that `committee` or an earlier one.
pub(crate) fn find_own_descriptor<'a>(
    committee: &'a Committee,
    key: &SecretKey,
) -> Option<&'a ValidatorDescriptor> {
    let members = committee.iter_sets().flat_map(Committee::get_validators);
    members.map(|member| &member.validator).find(|it| it.public_key == key.get_public_key())
}

fn write_new_file(path: &Path, text: &str) -> io::Result<()> {
    let mut file = File::create_new(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()
}
