//! The secret of a data directory's MACs (`journal/storage-secret.md`).
//!
//! It derives from the validator key, unless `replace-storage-secret` or a rotation under release 0.4.0 has
//! left another one in a file, wrapped by that key. A rotation returns to the derived secret.
//!
//! A replaced secret is kept exactly until the log with the validator's last vote has the new one: either
//! that log is converted, or a later vote is synced. Every other log is then out of date.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kiravale_ledger::{Disk, FileSystem, StorageKey, open_regular_file};
use kiravale_types::{Committee, PublicKey, SecretKey};
use parking_lot::Mutex;

use crate::DataDirectory;
use crate::common::clock::replace_clock_key;
use crate::storage::key_check::check_directory_key;

pub(crate) const SECRET_FILE: &str = "storage-secret";
const MAX_FILE_BYTES: u64 = 4096;
/// A rotation holds the lock while it waits for the thread of the vote log.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// Durably authenticates the vote log with the second secret instead of the first, and does or starts the
/// same for the ledger. It may be repeated after a crash. It returns whether the first secret may be
/// dropped; see [`super::log_recovery::is_current_log`].
pub(crate) type KeyReplacer<'a> = dyn FnMut(&StorageKey, &StorageKey) -> Result<bool> + 'a;

#[derive(Debug)]
pub struct SecretFile {
    data_path: PathBuf,
    /// Only a rotation changes the secret of a process, whatever happens to the file.
    loaded: Mutex<Option<LoadedSecret>>,
}

/// The validator key in use, and the one that it has replaced while `validator.key` still holds that.
#[derive(Clone, Copy)]
pub(crate) struct WrappingKeys<'a> {
    pub current: &'a SecretKey,
    pub retired: Option<&'a SecretKey>,
}

#[derive(Debug, Clone)]
struct LoadedSecret {
    secret: StorageKey,
    /// The secrets that the vote log may still have, during a rotation or a replacement.
    replaced_secrets: Vec<StorageKey>,
    /// The bytes of the file, which are none if it is absent.
    content: Vec<u8>,
    /// The validator key with which the secret was last loaded.
    public_key: PublicKey,
    /// The secret that derives from that key.
    wrapping_key: StorageKey,
}

impl SecretFile {
    pub(crate) fn new(data_path: &Path) -> Self {
        Self { data_path: data_path.to_owned(), loaded: Mutex::default() }
    }

    /// Returns the secret, once the current key alone suffices to load it after a crash.
    pub(crate) fn load_secret(
        &self,
        committee: &Committee,
        keys: WrappingKeys,
        replace_key: &mut KeyReplacer,
    ) -> Result<StorageKey> {
        let mut cached = self.loaded.lock();
        let mut loaded = cached.clone().map_or_else(|| self.read_file(committee, keys), Ok)?;
        let public_key = keys.current.get_public_key();
        let previous_key = std::mem::replace(&mut loaded.public_key, public_key);
        // The key file may have been overwritten since the last load. The right key could not unwrap
        // a secret that the wrong one has wrapped.
        let is_rotation = keys.retired.map(SecretKey::get_public_key) == Some(previous_key)
            || is_later_key(committee, &public_key, &previous_key);
        ensure!(
            public_key == previous_key || is_rotation,
            "{} now holds the key {public_key}, expected {previous_key}",
            DataDirectory::KEY_FILE
        );
        if public_key != previous_key {
            loaded.wrapping_key = StorageKey::new(keys.current, committee.get_ledger_id());
            let replaced = std::mem::replace(&mut loaded.secret, loaded.wrapping_key.clone());
            loaded.replaced_secrets.push(replaced);
        }
        Ok(cached.insert(self.store_secret(loaded, replace_key)?).secret.clone())
    }

    /// Drops the replaced secrets, because the open vote log has synced a vote.
    pub(crate) fn drop_replaced_secrets(&self, disk: &Disk) -> Result<()> {
        let Some(mut cached) = self.loaded.try_lock_for(LOCK_TIMEOUT) else { return Ok(()) };
        if let Some(loaded) = cached.as_mut().filter(|it| !it.replaced_secrets.is_empty()) {
            let mut next = LoadedSecret { replaced_secrets: Vec::new(), ..loaded.clone() };
            self.write_file(disk, &mut next)?;
            *loaded = next;
            tracing::info!("dropped the replaced storage secret");
        }
        Ok(())
    }

    /// Returns what [`Self::load_secret`] would, and then the secret of an incomplete replacement. It
    /// changes no file.
    pub(crate) fn read_secrets(
        &self,
        committee: &Committee,
        keys: WrappingKeys,
    ) -> Result<Vec<StorageKey>> {
        let LoadedSecret { secret, replaced_secrets, .. } = self.read_file(committee, keys)?;
        Ok([secret].into_iter().chain(replaced_secrets).collect())
    }

    /// Returns the secrets that the holder of `key` has stored in the file.
    pub(crate) fn unwrap_secrets(
        &self,
        committee: &Committee,
        key: &SecretKey,
    ) -> Result<Vec<StorageKey>> {
        let wrapping_key = StorageKey::new(key, committee.get_ledger_id());
        Ok(wrapping_key.unwrap_keys(&self.read_content()?).unwrap_or_default())
    }

    /// Returns the result of [`Self::load_secret`], which must have succeeded.
    pub(crate) fn get_secret(&self) -> StorageKey {
        self.loaded.lock().as_ref().expect("the keys are loaded first").secret.clone()
    }

    /// Replaces the loaded secret by a random one. No file of the directory may be open.
    pub(crate) fn replace_secret(&self, replace_key: &mut KeyReplacer) -> Result<StorageKey> {
        let mut cached = self.loaded.lock();
        let mut loaded = cached.clone().expect("the keys are loaded first");
        let replaced = std::mem::replace(&mut loaded.secret, StorageKey::generate());
        loaded.replaced_secrets.insert(0, replaced);
        self.write_file(&Disk::default(), &mut loaded)?;
        Ok(cached.insert(self.store_secret(loaded, replace_key)?).secret.clone())
    }

    /// Rewrites the file, and returns `true`, if the device does not hold what was loaded.
    pub(crate) fn restore_file(&self, disk: &Disk) -> io::Result<bool> {
        let (path, Some(loaded)) = (self.get_path(), &*self.loaded.lock()) else {
            return Ok(false);
        };
        if disk.read_from_device(&path, 0..MAX_FILE_BYTES)? == loaded.content {
            return Ok(false);
        }
        disk.replace_file(&path, &loaded.content).map(|()| true)
    }

    /// Returns no bytes if the file is absent.
    fn read_content(&self) -> Result<Vec<u8>> {
        let (path, mut content) = (self.get_path(), Vec::new());
        // Taking an outage for a loss would also lose the vote log.
        let file = open_regular_file(&path, File::options().read(true));
        match file.and_then(|file| file.take(MAX_FILE_BYTES).read_to_end(&mut content)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                let advice = "if that lasts, move it away, and the validator rejoins";
                Err(error).context(format!("cannot read {path:?}; {advice}"))
            }
            _ => Ok(content),
        }
    }

    fn read_file(&self, committee: &Committee, keys: WrappingKeys) -> Result<LoadedSecret> {
        let mut content = self.read_content()?;
        let derive_key = |key| StorageKey::new(key, committee.get_ledger_id());
        let (own_key, retired_key) = (derive_key(keys.current), keys.retired.map(derive_key));
        let own_secrets = own_key.unwrap_keys(&content);
        let secrets = own_secrets.clone().or_else(|| retired_key.as_ref()?.unwrap_keys(&content));
        let (secret, replaced_secrets) = match own_secrets.as_deref() {
            // Release 0.4.0 wrapped the retired key's secret before it moved the next key.
            Some([secret, replaced @ ..]) if Some(secret) != retired_key.as_ref() => {
                (secret.clone(), replaced.to_vec())
            }
            _ => (own_key, secrets.clone().unwrap_or_else(|| Vec::from_iter(retired_key))),
        };
        if secrets.is_none() {
            check_directory_key(&self.data_path, committee, keys, !content.is_empty())?;
            content.clear();
        }
        let public_key = keys.current.get_public_key();
        let wrapping_key = derive_key(keys.current);
        Ok(LoadedSecret { secret, replaced_secrets, content, public_key, wrapping_key })
    }

    /// Completes a rotation or a replacement of `loaded`. A start after a crash repeats it.
    fn store_secret(
        &self,
        mut loaded: LoadedSecret,
        replace_key: &mut KeyReplacer,
    ) -> Result<LoadedSecret> {
        let (disk, path) = (Disk::default(), self.get_path());
        if !loaded.replaced_secrets.is_empty() {
            let mut is_complete = false;
            for replaced in &loaded.replaced_secrets {
                is_complete = replace_key(replaced, &loaded.secret)?;
                replace_clock_key(&disk, &self.data_path, replaced, &loaded.secret)
                    .context("cannot authenticate the clock's state with the new secret")?;
            }
            if is_complete {
                loaded.replaced_secrets.clear();
            } else {
                tracing::warn!(
                    "keeping the replaced storage secret, because the vote log may lack the last \
                     vote; the validator drops it when it next votes"
                );
            }
            self.write_file(&disk, &mut loaded)?;
        } else if loaded.content.is_empty() && path.metadata().is_ok_and(|it| it.len() > 0) {
            tracing::error!(?path, "the storage secret is damaged");
            disk.rename_file(&path, &path.with_extension("damaged"))?;
        }
        Ok(loaded)
    }

    /// Durably stores the secrets of `loaded`, and updates its `content`.
    fn write_file(&self, disk: &Disk, loaded: &mut LoadedSecret) -> Result<()> {
        let secrets = [&loaded.secret].into_iter().chain(&loaded.replaced_secrets);
        let (path, content) = (self.get_path(), loaded.wrapping_key.wrap_keys(secrets));
        disk.replace_file(&path, &content).with_context(|| format!("cannot write {path:?}"))?;
        loaded.content = content;
        Ok(())
    }

    fn get_path(&self) -> PathBuf {
        self.data_path.join(SECRET_FILE)
    }
}

/// Returns whether `key` has succeeded `previous_key` as one member's validator key.
fn is_later_key(committee: &Committee, key: &PublicKey, previous_key: &PublicKey) -> bool {
    let find_last_set = |key| {
        let mut sets = committee.iter_sets();
        sets.find(|set| set.find_validator(key).is_some()).map(Committee::get_number)
    };
    let find_member_id = |key| committee.find_member(key).map(|member| member.id);
    find_last_set(key) > find_last_set(previous_key)
        && find_member_id(key) == find_member_id(previous_key)
}

#[cfg(all(test, feature = "fault-injection"))]
mod tests;
